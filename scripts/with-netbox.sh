#!/bin/sh
# Runs a command beside a real, empty NetBox on loopback, and then removes it. Usage: with-netbox.sh COMMAND...
# It needs Python 3.12 (NETBOX_PYTHON), and as root installs PostgreSQL if that is missing.
# The command gets NETBOX_URL and NETBOX_TOKEN.
set -eu
tools=$PWD/.tools
netbox=$tools/netbox/bin
version=4.7.3
dump=$tools/netbox-$version.sql

if [ ! -x "$netbox/netbox" ]; then
    "${NETBOX_PYTHON:-python3.12}" -m venv "$tools/netbox"
    "$netbox/pip" install -q "netbox==$version"
fi
ls /usr/lib/postgresql/*/bin/initdb >/dev/null 2>&1 || apt-get install -y -qq --no-install-recommends postgresql
postgres=$(dirname "$(ls /usr/lib/postgresql/*/bin/initdb | tail -n 1)")
if [ ! -x "$tools/redis/usr/bin/redis-server" ]; then
    mkdir -p "$tools/redis"
    (cd "$tools/redis" && apt-get -qq download redis-server redis-tools libjemalloc2 liblzf1 && for deb in *.deb; do dpkg -x "$deb" .; done)
fi

work=$(mktemp -d)
started=
# shellcheck disable=SC2086
trap 'kill -INT $started 2>/dev/null; wait; rm -rf "$work"' EXIT
trap 'exit 130' INT TERM
# PostgreSQL refuses to run as root.
as_owner=
if [ "$(id -u)" = 0 ]; then
    chown nobody "$work"
    as_owner="setpriv --reuid=nobody --regid=nogroup --clear-groups"
fi
(cd "$work" && $as_owner "$postgres/initdb" -U netbox -A trust -E UTF8 --no-sync db >initdb.log)
(cd "$work" && exec $as_owner "$postgres/postgres" -D db -k "$work" -h "" -F 2>postgres.log) &
started="$started $!"
LD_LIBRARY_PATH=$(dirname "$(ls "$tools"/redis/usr/lib/*/liblzf.so.1)") \
    "$tools/redis/usr/bin/redis-server" --port 0 --unixsocket "$work/redis" --save "" --dir "$work" >"$work/redis.log" &
started="$started $!"
export PGHOST="$work" PGUSER=netbox
timeout 30 sh -c "until $postgres/createdb netbox 2>/dev/null; do sleep 0.2; done"

secret=$(od -An -N32 -tx1 /dev/urandom | tr -d ' \n')
cat >"$work/throwaway.py" <<END
ALLOWED_HOSTS = ["127.0.0.1"]
DATABASES = {"default": {"NAME": "netbox", "USER": "netbox", "HOST": "$work"}}
REDIS = {"tasks": {"URL": "unix://$work/redis?db=0"}, "caching": {"URL": "unix://$work/redis?db=1"}}
SECRET_KEY = "$secret"
API_TOKEN_PEPPERS = {1: "$secret"}
ISOLATED_DEPLOYMENT = True
CENSUS_REPORTING_ENABLED = False
END
in_netbox="env PYTHONPATH=$work NETBOX_ROOT=$work NETBOX_CONFIGURATION=throwaway"
if [ -f "$dump" ]; then
    "$postgres/psql" -q -v ON_ERROR_STOP=1 -f "$dump" netbox >/dev/null
else
    echo "NetBox's first migration takes minutes; later runs load a dump."
    $in_netbox "$netbox/netbox" migrate >"$work/migrate.log"
    "$postgres/pg_dump" netbox >"$dump.part" && mv "$dump.part" "$dump"
fi
NETBOX_TOKEN=$($in_netbox "$netbox/netbox" shell -c "
from users.models import Token, User
token = Token(user=User.objects.create(username='tests', is_superuser=True))
secret = token.token = Token.generate()
token.save()
print(f'nbt_{token.key}.{secret}')" | tail -n 1)

port=$("$netbox/python" -c 'import socket; s = socket.create_server(("127.0.0.1", 0)); print(s.getsockname()[1])')
$in_netbox "$netbox/gunicorn" --bind "127.0.0.1:$port" --workers 4 --timeout 600 --preload netbox.wsgi 2>"$work/web.log" &
started="$started $!"
timeout 60 sh -c "until grep -q Listening $work/web.log; do sleep 0.2; done" || { cat "$work/web.log"; exit 1; }
NETBOX_URL=http://127.0.0.1:$port NETBOX_TOKEN=$NETBOX_TOKEN "$@"
