// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Decryption} from "../src/Decryption.sol";
import {Veil, eint} from "../src/Veil.sol";
import {AccessList} from "../src/executor/AccessList.sol";
import {ReadAccess} from "../src/executor/ReadAccess.sol";
import {Registrar} from "../src/executor/Registrar.sol";
import {Proxy} from "../src/upgrades/Proxy.sol";
import {Releases} from "../src/upgrades/Releases.sol";
import {Upgradeable} from "../src/upgrades/Upgradeable.sol";
import {KnownIssues} from "./support/KnownIssues.sol";
import {Requests} from "./support/Requests.sol";
import {vm} from "./support/Test.sol";
import {Upgraded} from "./support/Upgraded.sol";

/// @dev Stands for a firm.
contract Keeper is Upgradeable {
    eint public stored;

    /// @dev Leaves its storage as the `Veil.connect` of earlier code did.
    function unsettle(bytes32 slot) external {
        assembly ("memory-safe") {
            sstore(slot, shr(96, shl(96, sload(slot))))
        }
    }

    function store(uint64 value, address reader) external returns (eint listed) {
        stored = Veil.asEint(value).allowThis().allowRead(reader);
        Veil.keep("list", Veil.listOf(listed = Veil.asEint(value + 1)));
        listed.allowReadForever(reader);
    }

    function addUp(eint listed) external returns (eint sum) {
        Veil.recall("list", Veil.listOf(listed));
        Veil.keep("list", Veil.listOf(sum = stored.add(listed)));
    }

    function revoke(address reader) external {
        stored.revoke(reader);
    }

    function _initialize(address decryption, Releases, bytes calldata) internal override {
        Veil.connect(decryption);
        Veil.nameSponsor(address(0x5905));
    }
}

/// @dev A network with the released executor, which a firm has used, and then the second.
/// forge-config: default.isolate = true
contract SuccessionTest is Upgraded, KnownIssues {
    address private constant SPONSOR = address(0x5905);
    bytes32 private constant VEILS_SLOT =
        0xd12d21f272d96a9b9560aa2a40f6688390dac7ec773071b5767dc84b3021a500;

    Keeper private firm;
    eint private listed;
    address private reader = vm.addr(1);

    function setUp() public {
        vm.roll(10);
        vm.recordLogs();
        _releaseCode("payroll", address(new Keeper()));
        firm = _found("payroll");
        vm.prank(SPONSOR);
        executor.setSponsorship(address(firm), true);
        _setQuota(SPONSOR, 100, 0);
        listed = firm.store(5, reader);
        firm.unsettle(VEILS_SLOT);
        _evaluate();
    }

    function test_noFirmComputesUntilAQuorumOfOperatorsFollowTheSameSecondExecutor() public {
        _follow(0, 13, _setup());
        _follow(0, 1, _setup());
        _follow(13, 19, abi.encode(this, checkpoints, appRegistry));
        vm.expectPartialRevert(Veil.NoSecondExecutor.selector);
        firm.addUp(listed);
        vm.expectRevert("");
        committees.create("second executor", hex"00");

        _follow(19, 20, _setup());
        vm.assertEq(_valueOf(firm.addUp(listed)), 11);
    }

    function test_aFirmGoesOnFromItsOldValuesAndAnOldListCountsOnlyUntilItIsReplaced() public {
        _createSecondExecutor();
        eint sum = firm.addUp(listed);
        vm.assertEq(_valueOf(firm.addUp(sum)), 16);
        vm.expectPartialRevert(AccessList.NotKept.selector);
        firm.addUp(listed);
    }

    function test_anOperationHasTheSameHandleInBoth() public {
        _createSecondExecutor();
        vm.assertEq(executor.constantOf(7), firstExecutor.constantOf(7));
    }

    function test_onlyTheNetworksOwnFirmsAndTokensBringValuesAlong() public {
        _releaseCode("other", address(new Keeper()));
        Releases releases = committees.releases();
        Keeper[2] memory others = [
            _found("other"),
            Keeper(address(new Proxy(address(decryption), releases, "payroll", "")))
        ];
        _createSecondExecutor();
        for (uint256 i; i < others.length; ++i) {
            others[i].store(5, reader);
            bytes32 handle = eint.unwrap(others[i].stored());
            vm.assertTrue(firstExecutor.canUse(handle, address(others[i])));
            vm.assertFalse(executor.canUse(handle, address(others[i])));
            vm.assertFalse(executor.canUse(handle, address(firm)));
        }
    }

    function test_oneRequestReadsOldAndNewValuesAndOldGrantsCanStillBeRevoked() public {
        eint revocable = firm.stored();
        _createSecondExecutor();
        ReadAccess.Access memory access = _accessOf(listed, reader);
        vm.assertTrue(access.isPermanent && access.grantors[0].hasQuota);
        vm.assertEq(access.grantors[0].account, SPONSOR);
        vm.assertTrue(_canRead(revocable, reader) && !_accessOf(revocable, reader).isPermanent);
        vm.assertFalse(_canRead(revocable, SPONSOR) || _canRead(listed, SPONSOR));

        uint256 snapshot = vm.snapshotState();
        bytes32 id = _submit(secondDecryption, revocable, firm.store(8, reader));
        vm.assertTrue(secondDecryption.requestedAt(id) != 0);
        vm.revertToState(snapshot);
        id = _submit(decryption, revocable, listed);
        vm.assertTrue(secondDecryption.requestedAt(id) != 0);
        firm.revoke(reader);
        vm.assertFalse(_canRead(revocable, reader));
    }

    function test_whatWasPublicStaysPublicAndOneSignatureServesBoth() public {
        vm.startPrank(address(firm));
        executor.makePublic(eint.unwrap(firm.stored()));
        vm.stopPrank();
        _createSecondExecutor();
        bytes memory signatures = _attest(firm.stored());
        secondDecryption.checkSignatures(eint.unwrap(firm.stored()), 5, signatures);
        decryption.checkSignatures(eint.unwrap(firm.stored()), 5, signatures);
    }

    function test_aSponsorsAgreementAndQuotaCarryOverAndProgramsOfBothHaveOtherIds() public {
        _createSecondExecutor();
        eint sum = firm.addUp(listed);
        vm.assertTrue(_latest().sponsor == SPONSOR);
        vm.assertEq(uint256(executor.quotaOf(SPONSOR).availableMs), 100 - 2 * 5 - 5);

        vm.prank(SPONSOR);
        firstExecutor.setSponsorship(address(firm), false);
        firm.addUp(sum);
        vm.assertEq(uint256(_latest().id), 10 << 32 | 1 << 19);
        firstExecutor.constantOf(1);
        vm.assertEq(uint256(_latest().id), 10 << 32);
    }

    function test_aReplacedRegistrarHasNoSayThroughTheFirstExecutor() public {
        _createSecondExecutor();
        firm.addUp(listed);
        _replaceRegistrar();
        vm.startPrank(REGISTRAR);
        firstExecutor.setQuota(reader, 100, 0);
        firstExecutor.setQuota(SPONSOR, 0, 0);
        vm.expectPartialRevert(Registrar.NotRegistrar.selector);
        executor.setQuota(reader, 100, 0);
        vm.assertFalse(executor.grantorOf(reader).hasQuota);
        vm.assertTrue(executor.grantorOf(address(firm)).hasQuota);
    }

    // Known issue: registrar-cannot-be-replaced
    function test_expectedToFail_theFirstExecutorHeedsTheKeyNodesToo() public {
        _createSecondExecutor();
        _replaceRegistrar();
        vm.prank(REGISTRAR);
        try firstExecutor.setQuota(reader, 1, 0) {} catch {}
        _expectToFail(firstExecutor.quotaOf(reader).capacityMs == 0);
    }

    function _replaceRegistrar() private {
        for (uint256 seat; seat < 9; ++seat) {
            vm.prank(vm.addr(keyNodeKeys[seat]));
            executor.nominate(address(0x2e87), 0);
        }
    }

    function _found(bytes32 name) private returns (Keeper) {
        bytes memory arguments = abi.encode(decryption, committees.releases(), name, "");
        return Keeper(appRegistry.create(type(Proxy).creationCode, arguments, 0));
    }

    function _submit(Decryption to, eint first, eint second) private returns (bytes32 id) {
        Decryption.SignedRequest[] memory batch = new Decryption.SignedRequest[](1);
        (batch[0].reader, batch[0].expiry) = (reader, type(uint64).max);
        batch[0].handles = _listOf(eint.unwrap(first), eint.unwrap(second));
        id = _digest(address(decryption), Requests.hashOf(batch[0]));
        batch[0].signature = _sign(1, id);
        to.submit(batch);
    }

    function _registrar() internal pure override returns (address) {
        return REGISTRAR;
    }
}
