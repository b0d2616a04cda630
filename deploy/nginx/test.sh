#!/usr/bin/env bash
# Puts three replicas, and then a small network, behind a real nginx with TLS and veilpay.conf.
# Usage: test.sh PATH/TO/veilpay [CONF]. With an empty CONF, which leaves nginx's defaults, it fails.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
veilpay=$(realpath "$1") conf=$(realpath "${2:-$here/veilpay.conf}") nginx=$("$here/../../tools/from-debian.sh" usr/sbin/nginx nginx)
PATH=$here/../../.tools/bin:$PATH
work=$(mktemp -d) pids=()
cd "$work"
finish() {
    (($? == 0)) || tail -n 3 ./*.log
    "$veilpay" down >/dev/null || true
    kill "${pids[@]}" 2>/dev/null || true
    wait
    rm -rf "$work"
}
trap finish EXIT

# Each argument is a port for TLS, a colon, and the port that it leads to.
start_nginx() {
    local name=nginx-${1%:*} pair servers=
    for pair; do
        servers+="server { listen 127.0.0.1:${pair%:*} ssl http2; ssl_certificate node.pem; ssl_certificate_key node.key;
            location / { proxy_pass http://127.0.0.1:${pair#*:}; include $conf; } }"
    done
    echo "daemon off; master_process off; pid $name.pid; error_log $name.log; events {} http { access_log access.txt;
        client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
        $servers }" >"$name.conf"
    "$nginx" -e "$name.log" -p "$work" -c "$name.conf" &
    pids+=($!)
}

eventually() {
    for _ in {1..300}; do "$@" && return || sleep 0.2; done
    echo "gave up on: $*" >&2
    return 1
}

certify() { openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj "/CN=$1" -keyout "$1.key" -out "$1.pem" "${@:2}" 2>/dev/null; }
certify ca
certify node -CA ca.pem -CAkey ca.key -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE
export VEILPAY_CA=$work/ca.pem
read -ra ports < <(python3 -c 'import socket
held = [socket.create_server(("127.0.0.1", 0)) for _ in range(9)]
print(*(it.getsockname()[1] for it in held))')

start_nginx "${ports[3]}:${ports[0]}" "${ports[4]}:${ports[1]}" "${ports[5]}:${ports[2]}"
replicas=https://127.0.0.1:${ports[3]},https://127.0.0.1:${ports[4]},https://127.0.0.1:${ports[5]}
funder=$("$veilpay" keygen funder.key --address)
openssl rand -hex 32 >secret
for seat in 0 1 2; do
    "$veilpay" ledger --data $seat --listen "127.0.0.1:${ports[seat]}" --fund "$funder" --block-ms 300 \
        --replicas "$replicas" --seat $seat --secret-file secret --witness-beside witness 2>replica-$seat.log &
    pids+=($!)
done
export ETH_RPC_URL=http://127.0.0.1:${ports[0]}
eventually cast block-number >/dev/null 2>&1

echo "A block of over 1 MiB reaches the other replicas"
# The first nonce comes last, so all run at once.
for nonce in {39..0}; do
    cast send --async --private-key "$(cat funder.key)" --nonce "$nonce" --gas-limit 3000000 \
        "$funder" --data "0x$(openssl rand -hex 60000)" >/dev/null
done
has_landed() { [[ $(cast nonce --block finalized "$funder") == 40 ]]; }
eventually has_landed

echo "A payslip opens, with every call between nodes going through nginx"
"$veilpay" up --operators 1 --key-nodes 1 --gateways 1 --pad-scale 0 --sample --ledger "$replicas" --funder funder.key >up.log 2>&1
"$veilpay" down >/dev/null
pairs=()
for node in operator key gateway; do
    port=$(sed -n 's/^listen = ".*:\([0-9]*\)"/\1/p' .veilpay/$node-00/node.toml) front=${ports[6 + ${#pairs[@]}]}
    sed -i "s|http://127.0.0.1:$port\"|https://127.0.0.1:$front\"|" .veilpay/network.toml
    pairs+=("$front:$port")
done
start_nginx "${pairs[@]}"
for role in operator keynode gateway; do
    "$veilpay" $role --config ".veilpay/${role%node}-00/node.toml" 2>$role.log &
    pids+=($!)
done
eventually "$veilpay" status >status.log 2>&1
payroll=$(grep 'sample firm  ' up.log | grep -om1 '0x[0-9a-fA-F]*')
"$veilpay" payslip --payroll "$payroll" --key .veilpay/sample/ada.key --timeout 60 >payslip.log
if grep -q '" 413 ' access.txt; then exit 1; fi
