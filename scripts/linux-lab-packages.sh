#!/bin/sh
# Installs what the Linux Clos is built from, on Debian or Ubuntu, as root.
set -eu

have() { command -v "$1" >/dev/null; }
have ip && have sysctl && have nft && have ovs-vswitchd && [ -x /usr/lib/frr/bgpd ] && exit 0

had_open_vswitch=$(command -v ovs-vswitchd || true)
had_frr=$(command -v vtysh || true)
export DEBIAN_FRONTEND=noninteractive
apt-get update -qq
apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=120 iproute2 procps nftables openvswitch-switch frr

# The lab starts an Open vSwitch and an FRR of its own for each switch, so the packages' services are not wanted.
if [ -z "$had_open_vswitch" ] && [ -d /run/systemd/system ]; then
    systemctl disable --now openvswitch-switch
fi
if [ -z "$had_frr" ] && [ -d /run/systemd/system ]; then
    systemctl disable --now frr
fi
