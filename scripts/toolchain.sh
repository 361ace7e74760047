#!/bin/sh
# Gets what pip cannot install, without root. Usage: toolchain.sh venv PYTHON | toolchain.sh etcd | toolchain.sh etcdctl
set -eu
tools=$PWD/.tools

# Unpacks a Debian package into .tools/NAME. A fresh machine may have no package lists, so it can keep its own.
unpack() {
    work=$tools/apt-$1
    mkdir -p "$work/lists/partial" "$work/cache/archives/partial"
    own_lists="-o Dir::State::Lists=$work/lists -o Dir::Cache=$work/cache"
    (
        cd "$work"
        # shellcheck disable=SC2086
        apt-get -qq download "$1" 2>/dev/null || { apt-get -qq $own_lists update && apt-get -qq $own_lists download "$1"; }
        dpkg -x "$1"_*.deb "$tools/$1"
    )
    rm -rf "$work"
}

make_venv() {
    "$1" -c 'import sys; sys.exit(sys.version_info < (3, 11) and "hopsight needs Python 3.11 or later: set PYTHON")'
    if "$1" -c 'import ensurepip' 2>/dev/null; then
        "$1" -m venv .venv
    else
        # Debian ships ensurepip apart from Python. Pip's own wheel can install itself.
        "$1" -m venv --without-pip .venv
        unpack python3-pip-whl
        wheel=$(ls "$tools"/python3-pip-whl/usr/share/python-wheels/pip-*.whl)
        .venv/bin/python "$wheel/pip" install -q --no-index "$wheel"
    fi
}

# Learners came with 3.4, and the store's guard needs them.
usable() {
    "$1" --version 2>/dev/null | grep -Eq '^etcd Version: 3\.([4-9]|[1-9][0-9])\.'
}

find_etcd() {
    etcd=$(command -v etcd || true)
    if ! usable "$etcd"; then
        unpack etcd-server
        etcd=$tools/etcd-server/usr/bin/etcd
        usable "$etcd" || { echo "hopsight needs etcd 3.4 or later on PATH" >&2; exit 1; }
    fi
    mkdir -p "$tools"
    ln -sf "$etcd" "$tools/etcd"
}

# It makes a store's disk from a backup.
find_etcdctl() {
    etcdctl=$(command -v etcdctl) || { unpack etcd-client; etcdctl=$tools/etcd-client/usr/bin/etcdctl; }
    mkdir -p "$tools"
    ln -sf "$etcdctl" "$tools/etcdctl"
}

case $1 in
    venv) make_venv "$2" ;;
    etcd) find_etcd ;;
    etcdctl) find_etcdctl ;;
esac
