PYTHON ?= python3
BIN := .venv/bin
export PATH := $(CURDIR)/$(BIN):$(PATH)
# The requirements files pin every package, so pip has nothing to resolve.
INSTALL := $(BIN)/python -m pip install --quiet --disable-pip-version-check --no-deps
# On every core, unlike pip. A node that may not write its own bytecode would otherwise take three times as long to load.
BYTECODE := $(BIN)/python -m compileall -qq -j 0 .venv/lib src || true

.PHONY: setup runtime demo lint test bench score chaos audit promises fuzz linux-lab netbox store-failures store-search

setup: runtime .venv/dev-installed
	$(BIN)/hopsight compile

runtime: .venv/installed $(BIN)/etcd $(BIN)/etcdctl

demo: runtime
	@$(BIN)/hopsight demo

lint: .venv/dev-installed
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

test:
	@$(MAKE) --no-print-directory -j2 setup lint
	$(BIN)/pytest --all-cores

bench: runtime
	@$(BIN)/hopsight drill drills/bench.yaml --out out/bench

score: runtime
	@$(BIN)/hopsight sweep score $(OLD) $(if $(NEW),--new $(NEW)) $(if $(SEED),--seed $(SEED)) $(if $(SCALE),--scale $(SCALE)) \
		$(if $(CPU_LIMIT),--cpu-limit $(CPU_LIMIT))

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

.venv/installed: requirements.txt pyproject.toml
	test -x $(BIN)/pip || sh scripts/toolchain.sh venv $(PYTHON)
	$(INSTALL) --no-compile -r requirements.txt -e .
	$(BYTECODE)
	touch $@

.venv/dev-installed: requirements-dev.txt .venv/installed
	$(INSTALL) --no-compile -r requirements-dev.txt
	$(BYTECODE)
	touch $@

$(BIN)/etcd $(BIN)/etcdctl: | .venv/installed
	sh scripts/toolchain.sh $(@F)
	ln -sf ../../.tools/$(@F) $@
