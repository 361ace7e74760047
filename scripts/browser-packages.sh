#!/bin/sh
# Installs Chromium and tshark for the console's tests, on Debian, as root.
set -eu

if command -v chromium >/dev/null && command -v tshark >/dev/null; then
    exit 0
fi
export DEBIAN_FRONTEND=noninteractive
apt-get update -qq
apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=120 chromium fonts-dejavu-core tshark
