"""The second story's firms as the third release leaves them, and those whose keys later releases must migrate.

Each figure is worked out here from the commands' amounts. No two stories share a party, so they can go on side by side.
"""

import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import second_story
from books import micros, show
from freezer import Site, detour
from second_story import REQUEST_FUNDING, Firm, dollars, lines, part
from wallets import Chain, Wallet

WITH_GAS = ("grocer", "ivy", "ivys-spare", "jo", "jos-spare", "kit", "friend", "inspector", "tanner", "cooper", "controller")
SIGNERS = ("owner", "lus-signer", "mos-signer", "nias-signer", "safe-one", "safe-two", "safe-three", "twins-signer", "pairs-signer")
CLERKS = ("owners-clerk", "safes-clerk", "twins-clerk", "pairs-clerk")
WITHOUT_GAS = ("ivys-third", "olga", "pat", "quin", "rae", "sam", "tom", "lus-spare")


def mistyped(address: str) -> str:
    return address[:-1].lower() + ("1" if address.endswith("0") else "0")


def withheld(gross: int) -> int:
    return micros(str(gross)) - part("net", gross)


def with_lost_keys(site: Site) -> list[Firm]:
    """Ivy has recovered, and her former key has got tokens since. Jo has a spare. Kit's address was mistyped, twice."""
    site.addresses["kit-mistyped"] = mistyped(site.addresses["kit"])
    firm = Firm(site, "grocer", "--name Grocer")
    firm.once("payroll fund 30000 --reference First-Deposit")
    firm.do("payroll hire --yes " + firm.file("staff", "salary,limit", ivy="3000,400", jo="2000,", kit_mistyped="1000,"))
    firm.do(firm.pay("2025-01", ivy=0, jo=0, kit_mistyped=0))
    spot = f"payroll pay {firm.file('spot', 'bonus', jo=200)} --period 2025-01 --off-cycle Spot-Bonus --yes"
    firm.do(spot)
    firm.once("token deposit 90 --reference Savings", "friend")
    firm.once("token send 25 --to {kit-mistyped} --reference Lunch", "friend")
    firm.do("token send 100 --to {friend} --reference Rent-January", "ivy")
    firm.do("advance 250 --reference Dentist", "ivy")
    firm.do("recovery set {ivys-spare}", "ivy")
    firm.do("recovery use {ivy}", "ivys-spare")
    firm.do("recovery set {ivys-third} --with-tokens", "ivys-spare")
    firm.once("token send 40 --to {ivy} --reference Late-Gift", "friend")
    firm.once("token withdraw 30 --reference Cash", "jo")
    firm.do("recovery set {jos-spare}", "jo")
    firm.do(f"payroll grant-tax {{inspector}} {firm.file('taxed', 'bonus', jo=0)}")
    firm.do("payroll grant-auditor {inspector} --period 2025-01 --off-cycle Spot-Bonus")

    firm.expect("payroll treasury", treasury=dollars(30_000 - 6200), set_aside="400.00")
    firm.expect("payroll totals --period 2025-01 --off-cycle Spot-Bonus", "inspector", amounts=lines(200))
    firm.expect("payslip --period 2025-01", "ivys-spare", amounts=lines(3000, 0))
    firm.expect("token balance", "ivys-spare", balance=dollars(250 - 100, part("net", 3000)))
    firm.expect("token balance", "ivy", balance="40.00")
    firm.expect("token balance", "jo", balance=dollars(-30, part("net", 2200)))
    firm.expect("token balance", "friend", balance=dollars(90 - 25 + 100 - 40))

    firm.later(spot, code=3)  # This release kept no spelling, so a repeat cannot be told from new pay.
    firm.later("payroll taxes {jo}", "inspector")
    firm.later("advance 250 --reference Dentist", "ivys-spare", when="before")
    firm.later("token send 100 --to {friend} --reference Rent-January", "ivys-spare", 3)
    firm.later("recovery use {ivy} --keys-are-lost", "ivys-spare")
    firm.later("recovery use {jo}", "jos-spare")
    firm.later("recovery use {kit-mistyped}", "kit")
    firm.later(firm.pay("2025-02", ivys_spare=0, jos_spare=0, kit=0), now=3)
    firm.cash_later("ivys-spare", dollars(40 - 100, part("net", 6000)))
    firm.cash_later("jos-spare", dollars(-30, part("net", 4200)))
    firm.later("token claim {kit-mistyped}", "kit")
    firm.cash_later("kit", dollars(25, part("net", 2000)))
    return [firm]


def of_the_first_release(site: Site) -> list[Firm]:
    firm = Firm(site, "tanner", "--first-release")
    firm.do("payroll fund 9000 --reference first")
    firm.do("payroll hire --yes " + firm.file("staff", "salary", olga=1800))
    firm.do(firm.pay("2025-01", olga=20) + " --run 1")

    firm.expect("payslip", "olga", run=1, balance=show(part("net", 1820)))
    firm.later("payroll move --paid-until 2025-01-31 --name Tannery")
    return [firm]


def with_a_proposal(site: Site) -> list[Firm]:
    """The approver has not yet seen January's."""
    firm = Firm(site, "cooper", "--name Barrels")
    firm.do("payroll fund 8000 --reference first")
    firm.do("payroll hire --yes " + firm.file("staff", "name,salary", pat="Pat Ash,2200"))
    officers = "--employer {cooper} --approver {controller}"
    firm.do(f"payroll officers {officers} --consent " + firm.do(f"payroll consent {officers}", "controller"))
    january = firm.pay("2025-01", pat=60) + " --proposal pending.json"
    with suppress(subprocess.CalledProcessError):
        firm.do(january)

    firm.expect("payroll treasury", treasury="8000.00")
    for party, code in (("cooper", 5), ("controller", 0), ("cooper", 0)):
        firm.later(january, party, code)
    firm.cash_later("pat", show(part("net", 2260)))
    return [firm]


def hand_to(wallet: Wallet, firm: Firm, reader: str) -> None:
    """As the page's "Take office" did."""
    # It comes after three officers, four rates and the year.
    version = int(wallet.chain.call(firm.address, "summary()")[2:][8 * 64 : 9 * 64], 16)
    consent = wallet.consent(firm.address, firm.site.addresses[reader], version)
    firm.do(f"payroll officers --employer {wallet.address} --consent {consent}")


def of_a_wallet(chain: Chain) -> list[Firm]:
    """One wallet runs two firms, with one reader, and the first's workers are wallets too. The second has a held run.

    Lu's page has named a derived reader, which holds her pay, and she has a spare. Mo has never named one. Nia collects into her signer's key.
    """
    site, wallet = chain.site, chain.wallet("owners-wallet", "owner")
    lu, _, _ = (chain.wallet(name, f"{name}s-signer") for name in ("lu", "mo", "nia"))
    wallet.derive("owners-reader")
    lu.derive("lus-reader")
    firm, second = Firm(site, "owners-clerk", "--name Wharf"), Firm(site, "owners-clerk", "--name Annex --reference second")
    own = " --wallet {owners-wallet}"
    for it in (firm, second):
        it.do("payroll fund 20000 --reference " + it.address)
        hand_to(wallet, it, "owners-reader")
        it.employer = "owner"
    firm.do("payroll hire --yes " + firm.file("staff", "name,salary,limit", lu="Lu Fir,3000,300", mo="Mo Yew,2000,", nia="Nia Box,1000,") + own)
    lu.name_reader(firm.address, "lus-reader")
    firm.do(firm.pay("2025-01", lu=0, mo=0, nia=0) + own)
    second.do("payroll withdraw 300 --reference Dividend" + own)
    second.do("payroll hire --yes " + second.file("annex", "salary", tom=1000) + own)
    with detour(site, lambda call: REQUEST_FUNDING not in call) as options, suppress(subprocess.CalledProcessError):
        second.do(f"payroll withdraw 700 --reference waiting {options}" + own)
    second.do(f"payroll pay {second.file('held', 'bonus', tom=0)} --period 2025-01 --hold --yes" + own)
    firm.do("token send 500 --to {quin} --reference Rent-January --wallet {lu}", "lus-signer")
    firm.do("recovery set {lus-spare} --with-tokens --wallet {lu}", "lus-signer")
    firm.do("advance 100 --reference Shoes --wallet {lu}", "lus-signer")
    firm.do("collect --wallet {nia}", "nias-signer")

    firm.expect("token balance", "owners-reader", balance=dollars(300, withheld(6000)))
    firm.expect("token balance", "lus-reader", balance=dollars(100 - 500, part("net", 3000)))
    firm.expect("token balance", "nias-signer", balance=show(part("net", 1000)))
    firm.later("payroll treasury" + own, treasury=dollars(20_000 - 6000))
    firm.later("payslip --wallet {lu}", "lus-signer", amounts=lines(3000, 0))
    firm.later("advance 100 --reference Shoes --wallet {lu}", "lus-signer", when="before")
    firm.later(firm.pay("2025-02", lu=0, mo=0, nia=0) + own, now=3)
    second.later("payroll release" + own)
    second.later("payroll treasury" + own, treasury=dollars(20_000 - 300 - 700 - 1000))
    firm.sequel += second.sequel
    second.sequel = []
    firm.later("collect --wallet {mo}", "mos-signer")
    for party, name, amount in (
        ("owner", "owners-wallet", dollars(300 + 700, withheld(13_000))),
        ("lus-signer", "lu", dollars(-500, part("net", 6000))),
        ("mos-signer", "mo", show(part("net", 4000))),
    ):
        firm.later(f"token withdraw {amount} --reference all --wallet {{{name}}}", party)
        firm.later(f"token balance --wallet {{{name}}}", party, balance="0.00")
    second.employer = "owner-second"
    return [firm, second]


def of_a_safe(chain: Chain) -> list[Firm]:
    """Only the pages act for a Safe, so its sequel is among their tests."""
    site, safe = chain.site, chain.safe("safe", ["safe-one", "safe-two", "safe-three"])
    site.veilpay("fund " + safe.derive("safes-reader"))
    firm = Firm(site, "safes-clerk", "--name Vault")
    firm.do("payroll fund 15000 --reference first")
    firm.do("payroll hire --yes " + firm.file("staff", "name,salary", rae="Rae Oak,4000", sam="Sam Elm,1000"))
    firm.do(firm.pay("2025-01", rae=0, sam=0))
    firm.do("payroll withdraw 1200 --reference out --to {safes-reader}")
    hand_to(safe, firm, "safes-reader")
    chain.send("safes-reader", firm.address, "dedicatePurse()")
    firm.employer = "safe"

    firm.expect("token balance", "safes-reader", balance="1200.00")
    firm.later("payslip", "rae", amounts=lines(4000, 0))
    firm.later("token send 1200 --to {friend} --reference theft", "safes-reader", 4)
    return [firm]


def sharing_a_reader(chain: Chain, name: str, opened: int) -> list[Firm]:
    """Two wallets with one signer have the reader of 0.2.0. In `opened` of their firms it has said whose tokens it holds."""
    site, firms, reader = chain.site, [], f"{name}s-reader"
    for number, amount in enumerate((800, 50), 1):
        wallet = chain.wallet(f"{name}-{number}", f"{name}s-signer")
        site.veilpay("fund " + wallet.derive(reader, as_in_0_2_0=True))
        firm = Firm(site, f"{name}s-clerk", f"--name {wallet.name} --reference {number}")
        firm.do(f"payroll fund 5000 --reference {number}")
        firm.do(f"payroll withdraw {amount} --reference out --to {{{reader}}}")
        hand_to(wallet, firm, reader)
        if number <= opened:
            chain.send(reader, firm.address, "dedicatePurse()")
        firm.employer = wallet.name
        firms.append(firm)
    firms[0].expect("token balance", reader, balance="850.00")
    # Neither gets anything until the signer says so.
    signer, firms[1].sequel = f"{name}s-signer", firms[0].sequel
    for firm in firms:
        firm.later(f"token balance --wallet {{{firm.employer}}}", signer, balance="0.00")
    firms[0].later(f"token send 50 --shared-key --reference share --to {{{name}-2}} --wallet {{{name}-1}}", signer)
    for firm, balance in zip(firms, ("800.00", "50.00"), strict=True):
        firm.later(f"token balance --wallet {{{firm.employer}}}", signer, balance=balance)
    firms[1].sequel = []
    return firms


def play(site: Site, checkout: Path) -> dict[str, Any]:
    with_gas = second_story.WITH_GAS + WITH_GAS + SIGNERS + CLERKS
    site.addresses = {name: site.veilpay(f"keygen {name}.key")["address"] for name in with_gas + second_story.WITHOUT_GAS + WITHOUT_GAS}
    site.veilpay("fund " + " ".join(site.addresses[name] for name in with_gas))
    chain = Chain(site, checkout)
    stories: list[Callable[[], list[Firm]]] = [
        lambda: [second_story.in_the_middle_of_everything(site)],
        lambda: [second_story.with_an_approver(site)],
        lambda: [second_story.moved(site)],
        lambda: [second_story.handed_over(site)],
        lambda: with_lost_keys(site),
        lambda: of_the_first_release(site),
        lambda: with_a_proposal(site),
        lambda: of_a_wallet(chain),
        lambda: of_a_safe(chain),
        lambda: sharing_a_reader(chain, "twin", 2),
        lambda: sharing_a_reader(chain, "pair", 1),
    ]
    with ThreadPoolExecutor(len(stories)) as pool:
        firms = [firm for told in pool.map(lambda story: story(), stories) for firm in told]
    return {
        "firms": {it.employer: it.address for it in firms},
        "parties": site.addresses,
        "reads": site.reads,
        "sequels": {it.employer: it.sequel for it in firms if it.sequel},
    }
