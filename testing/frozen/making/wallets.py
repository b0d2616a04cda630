"""Contract wallets, and the keys that releases up to 45467612 derived from their signatures.

The command line of those releases acts for a wallet with one signer. What only their pages did is sent here with `cast`.
"""

import json
import tomllib
from dataclasses import dataclass
from pathlib import Path

from freezer import Site

ZERO = "0x" + "00" * 20
PURPOSE = "Read all figures of my firms. Sign this only on a payroll page that you trust."
SAFE_ARTIFACTS = "node_modules/@safe-global/safe-smart-account/build/artifacts/contracts"


class Chain:
    def __init__(self, site: Site, checkout: Path) -> None:
        self.site, self.checkout = site, checkout
        self.network = tomllib.loads((site.folder / ".veilpay/network.toml").read_text())
        self.rpc = ("--rpc-url", self.network["ledger"].split(",")[0])

    def cast(self, *arguments: str) -> str:
        return self.site.run("cast", *arguments).strip()

    def secret(self, party: str) -> str:
        return (self.site.folder / f"{party}.key").read_text().strip()

    def call(self, to: str, *call: str) -> str:
        return self.cast("call", *self.rpc, to, *call)

    def send(self, party: str, *arguments: str) -> dict[str, str]:
        receipt = json.loads(self.cast("send", *self.rpc, "--json", "--private-key", self.secret(party), *arguments))
        assert receipt["status"] == "0x1", receipt
        return receipt

    def deploy(self, party: str, code: str) -> str:
        return self.cast("to-check-sum-address", self.send(party, "--create", code)["contractAddress"])

    def sign(self, party: str, digest: str) -> str:
        return self.cast("wallet", "sign", "--no-hash", "--private-key", self.secret(party), digest)

    def hash_struct(self, declaration: str, *values: str) -> str:
        """A string is given as its hash."""
        kinds = [field.split()[0].replace("string", "bytes32") for field in declaration.split("(")[1].split(",")]
        return self.cast("keccak", self.cast("abi-encode", f"f(bytes32,{','.join(kinds)})", self.cast("keccak", declaration), *values))

    def digest(self, verifier: str, declaration: str, *values: str) -> str:
        names = (self.cast("keccak", it) for it in ("Veilpay", "0x31"))
        domain = "EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"
        separator = self.hash_struct(domain, *names, str(self.network["chain_id"]), verifier)
        return self.cast("keccak", "0x1901" + separator[2:] + self.hash_struct(declaration, *values)[2:])

    def wallet(self, name: str, signer: str) -> "Wallet":
        code = (self.checkout / "contracts/artifacts/Wallet.bin").read_text().strip()
        self.site.addresses[name] = self.deploy(signer, code + self.site.addresses[signer][2:].zfill(64))
        return Wallet(self, name, [signer])

    def safe(self, name: str, owners: list[str]) -> "Wallet":
        """Two of the owners act for it, and the first two are at hand."""

        def deploy(path: str) -> str:
            built = self.checkout / SAFE_ARTIFACTS / f"{path}.sol" / f"{Path(path).name}.json"
            return self.deploy(owners[0], json.loads(built.read_text())["bytecode"])

        singleton, factory, handler = map(deploy, ("Safe", "proxies/SafeProxyFactory", "handler/CompatibilityFallbackHandler"))
        listed = f"[{','.join(self.site.addresses[it] for it in owners)}]"
        signature = "setup(address[],uint256,address,bytes,address,address,uint256,address)"
        setup = self.cast("calldata", signature, listed, "2", ZERO, "0x", handler, ZERO, "0", ZERO)
        creation = (factory, "createProxyWithNonce(address,bytes,uint256)(address)", singleton, setup, "0")
        self.site.addresses[name] = self.call(*creation)
        self.send(owners[0], *creation)
        return Wallet(self, name, sorted(owners[:2], key=lambda it: self.site.addresses[it].lower()))


@dataclass
class Wallet:
    chain: Chain
    name: str
    signers: list[str]

    @property
    def address(self) -> str:
        return self.chain.site.addresses[self.name]

    def sign(self, digest: str) -> str:
        if len(self.signers) > 1:
            digest = self.chain.call(self.address, "getMessageHash(bytes)(bytes32)", digest)
        return "0x" + "".join(self.chain.sign(it, digest)[2:] for it in self.signers)

    def derive(self, reader: str, as_in_0_2_0: bool = False) -> str:
        """Saves that key as the party `reader`, and gives its address."""
        chain, site = self.chain, self.chain.site
        message = chain.digest(chain.network["contracts"]["executor"], "PayrollKey(string purpose)", chain.cast("keccak", PURPOSE))
        signature = self.sign(message)[2:]
        signed = signature[:128] if as_in_0_2_0 or len(self.signers) == 1 else signature
        file = site.folder / f"{reader}.key"
        file.touch(0o600)
        file.write_text(chain.cast("keccak", ("0x" if as_in_0_2_0 else self.address) + signed) + "\n")
        site.addresses[reader] = chain.cast("wallet", "address", chain.secret(reader))
        return site.addresses[reader]

    def consent(self, firm: str, reader: str, terms_version: int) -> str:
        """To be the employer, as `payroll officers` takes it."""
        declaration = "PayrollOffice(address employer,address approver,address reader,uint64 termsVersion)"
        signature = self.sign(self.chain.digest(firm, declaration, self.address, ZERO, reader, str(terms_version)))
        return self.address + reader[2:] + signature[2:]

    def name_reader(self, firm: str, reader: str) -> None:
        """As a worker's page did at its first visit."""
        chain = self.chain
        consent = chain.sign(reader, chain.digest(firm, "PayrollReader(address account,address owner)", self.address, self.address))
        call = chain.cast("calldata", "setKeys(address,address,address,bytes)", self.address, chain.site.addresses[reader], ZERO, consent)
        chain.send(self.signers[0], self.address, "execute(address,uint256,bytes)", firm, "0", call)
