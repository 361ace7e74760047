#!/bin/sh
# Installs what the Linux Clos is built from, on Debian or Ubuntu, as root.
set -eu

have() { command -v "$1" >/dev/null; }
have ip && have sysctl && have nft && have ovs-vswitchd && exit 0

had_open_vswitch=$(command -v ovs-vswitchd || true)
export DEBIAN_FRONTEND=noninteractive
apt-get update -qq
apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=120 iproute2 procps nftables openvswitch-switch

# The lab starts an Open vSwitch of its own for each switch, so the package's service is not wanted.
if [ -z "$had_open_vswitch" ] && [ -d /run/systemd/system ]; then
    systemctl disable --now openvswitch-switch
fi
