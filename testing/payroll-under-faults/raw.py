"""Sending a call with `cast`, which is no part of the project."""

import subprocess

import ledger

# Linux passes no longer one to a program. A first hire and a full batch of itemised pay are longer.
LONGEST_ARGUMENT = 131_000


def cast(*arguments: str, text: str = "") -> str:
    return subprocess.run(["cast", *arguments], input=text, capture_output=True, text=True, timeout=10).stdout.strip()


def rlp(item: int | bytes | list) -> bytes:
    if isinstance(item, int):
        item = item.to_bytes((item.bit_length() + 7) // 8, "big")
    body, base = (b"".join(map(rlp, item)), 0xC0) if isinstance(item, list) else (item, 0x80)
    if base == 0x80 and len(body) == 1 and body[0] < 0x80:
        return body
    size = len(body).to_bytes((len(body).bit_length() + 7) // 8, "big")
    return (bytes([base + len(body)]) if len(body) < 56 else bytes([base + 55 + len(size)]) + size) + body


def send(url: str, key: str, to: str, data: str, gas: int) -> str | None:
    """Gives the transaction's hash, if the ledger took it."""
    try:
        if len(data) <= LONGEST_ARGUMENT:
            return cast("send", "--async", "--rpc-url", url, "--gas-limit", str(gas), "--private-key", key, to, data)
        sender = cast("wallet", "address", "--private-key", key)
        questions = [["eth_chainId"], ["eth_getTransactionCount", sender, "latest"], ["eth_gasPrice"]]
        chain, nonce, price = (int(ledger.call(url, *it), 16) for it in questions)
        fields = [chain, nonce, price, 2 * price, gas, bytes.fromhex(to[2:]), 0, bytes.fromhex(data[2:]), []]
        digest = cast("keccak", text="0x02" + rlp(fields).hex())
        signature = cast("wallet", "sign", "--no-hash", "--private-key", key, digest)
        r, s, v = (int(it, 16) for it in (signature[2:66], signature[66:130], signature[130:]))
        return ledger.call(url, "eth_sendRawTransaction", "0x02" + rlp([*fields, v - 27, r, s]).hex(), timeout=10)
    except (*ledger.FAILURES, subprocess.TimeoutExpired):
        return None
