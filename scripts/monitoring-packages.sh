#!/bin/sh
# Installs Prometheus, promtool and Alertmanager for the tests, on Debian or Ubuntu, as root.
set -eu

missing=
for package in prometheus prometheus-alertmanager; do
    command -v $package >/dev/null || missing="$missing $package"
done
[ -n "$missing" ] || exit 0

# The tests start their own. A package asks this policy before it starts its service.
policy=/usr/sbin/policy-rc.d
if [ ! -e $policy ]; then
    trap 'rm -f $policy' EXIT
    printf '#!/bin/sh\nexit 101\n' >$policy
    chmod +x $policy
fi

export DEBIAN_FRONTEND=noninteractive
apt-get update -qq
apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=120 $missing
# Later releases have promtool in a package of its own.
command -v promtool >/dev/null || apt-get install -y -qq -o DPkg::Lock::Timeout=120 promtool
[ ! -d /run/systemd/system ] || systemctl disable --now $missing
