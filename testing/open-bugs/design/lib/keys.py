"""What the stories about a worker's keys share."""
from rig import *

PAGES = ("--pages", os.path.join(REPO, "apps/web/dist"))


def mistype(address, at=20):
    text = address.lower()
    return text[:at] + ("1" if text[at] == "0" else "0") + text[at + 1:]


def wallet_of(r, key):
    job = {"language": "Solidity", "sources": {"w": {"content": open(os.path.join(HERE, "Wallet.sol")).read()}},
           "settings": {"outputSelection": {"*": {"*": ["evm.bytecode.object"]}}}}
    code = json.loads(r.tool("solc", "--standard-json", given=json.dumps(job)))["contracts"]["w"]["Wallet"]["evm"]["bytecode"]["object"]
    return r.tool("cast", "to-check-sum-address", r.cast_send(key, "--create", "0x" + code)["contractAddress"])


def hire(r, *workers):
    r.must("payroll", "hire", r.write("staff.csv", "address,salary", *(f"{it},4000" for it in workers)), "--yes", key="boss")


def pay(r, period, *workers):
    r.must("payroll", "pay", r.write("pay.csv", "address,bonus", *(f"{it},0" for it in workers)), "--period", period, "--yes", key="boss")
