PYTHON ?= python3
BIN := .venv/bin
export PATH := $(CURDIR)/$(BIN):$(PATH)
# The requirements files pin every package, so pip has nothing to resolve.
INSTALL := $(BIN)/python -m pip install --quiet --disable-pip-version-check --no-deps

.PHONY: setup runtime demo wheel lint test lint-when-idle every-test system-packages bench score days chaos audit promises fuzz linux-lab netbox store-failures store-search

setup: .venv/dev-installed
	@$(MAKE) --no-print-directory runtime
	$(BIN)/hopsight compile

runtime: .venv/bytecode $(BIN)/etcd $(BIN)/etcdctl

demo: runtime
	@$(BIN)/hopsight demo

# With the demo's kernels compiled, for this Python and the pinned Numba. It needs an x86 CPU with AVX2.
wheel: .venv/installed
	rm -rf out/wheel && mkdir -p out/wheel && cp -r pyproject.toml README.md src out/wheel
	PYTHONPATH=out/wheel/src $(BIN)/python -m hopsight_lab.cli.shipped
	$(BIN)/python -m pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir out out/wheel

lint: .venv/installed .venv/dev-installed
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

test:
	@$(MAKE) --no-print-directory -j .venv/installed .venv/dev-installed $(BIN)/etcd $(BIN)/etcdctl \
		$(if $(SYSTEM_PACKAGES),system-packages)
	@$(MAKE) --no-print-directory -j2 lint-when-idle every-test

lint-when-idle:
	@chrt --idle 0 $(MAKE) --no-print-directory lint

# The first line leaves the tests' bytecode, so that each worker need not make its own.
every-test: runtime
	@ls -d tests/*/ | PYTHONDONTWRITEBYTECODE= xargs -n 1 -P $$(nproc) $(BIN)/pytest --collect-only >/dev/null 2>&1 || true
	$(BIN)/pytest --all-cores --compile "hopsight compile"

# As root, on Debian or Ubuntu. Some tests are skipped without them.
system-packages:
	sh scripts/linux-lab-packages.sh
	sh scripts/monitoring-packages.sh
	sh scripts/browser-packages.sh

bench: runtime
	@$(BIN)/hopsight drill drills/bench.yaml --out out/bench

score: runtime
	@$(BIN)/hopsight sweep score $(OLD) $(if $(NEW),--new $(NEW)) $(if $(SEED),--seed $(SEED)) $(if $(SCALE),--scale $(SCALE)) \
		$(if $(CPU_LIMIT),--cpu-limit $(CPU_LIMIT))
	@$(MAKE) --no-print-directory days

# The long simulations that `make test` leaves out: about half a core-hour. DAY=whisper runs those with that in their name.
days: setup
	$(BIN)/pytest --all-cores tests/lab/sim/days $(if $(DAY),-k '$(DAY)')

chaos: runtime
	@$(BIN)/hopsight chaos

audit: runtime
	@$(BIN)/python -m hopsight_lab.audit $(if $(SEED),--seed $(SEED))

# Six runs of under six minutes each. It needs Alertmanager, and SeaweedFS from `make setup`.
promises: setup
	@$(BIN)/python -m hopsight_lab.audit singles stutters together restores rollbacks changes $(if $(SEED),--seed $(SEED))

linux-lab: runtime
	@sh scripts/linux-lab-packages.sh
	@rm -rf out/linux-lab
	@$(BIN)/hopsight lab linux --out out/linux-lab

# Against a real NetBox. The first run installs and migrates it, which takes about ten minutes.
netbox: setup
	sh scripts/with-netbox.sh sh -c 'HOPSIGHT_TEST_NETBOX=$$NETBOX_URL $(BIN)/pytest tests/netbox'

fuzz: runtime
	@$(BIN)/python benchmarks/fuzz_parsers.py

# About four core-hours. PART=2/4 runs the second quarter, and another SEED draws other triples.
store-failures: runtime
	@$(BIN)/python benchmarks/store_failures.py $(if $(SEED),--seed $(SEED)) $(if $(PART),--part $(PART))

store-search: runtime
	@$(BIN)/python benchmarks/store_search.py

$(BIN)/pip:
	sh scripts/toolchain.sh venv $(PYTHON)

.venv/installed: requirements.txt pyproject.toml | $(BIN)/pip
	$(INSTALL) --no-compile -r requirements.txt -e .
	touch $@

.venv/dev-installed: requirements-dev.txt | $(BIN)/pip
	$(INSTALL) --no-compile -r requirements-dev.txt
	touch $@

# On every core, unlike pip. A node that may not write its own bytecode would otherwise take three times as long to load.
.venv/bytecode: .venv/installed $(wildcard .venv/dev-installed)
	$(BIN)/python -m compileall -qq -j 0 .venv/lib src || true
	touch $@

$(BIN)/etcd $(BIN)/etcdctl: | $(BIN)/pip
	sh scripts/toolchain.sh $(@F)
	ln -sf ../../.tools/$(@F) $@
