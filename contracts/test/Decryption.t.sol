// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Rosters} from "../src/committees/Rosters.sol";
import {Decryption} from "../src/Decryption.sol";
import {eint} from "../src/Veil.sol";
import {Quotas} from "../src/executor/Quotas.sol";
import {ReadAccess} from "../src/executor/ReadAccess.sol";
import {Network} from "./support/Network.sol";
import {Requests} from "./support/Requests.sol";
import {Vm, vm} from "./support/Test.sol";

contract DecryptionTest is Network {
    uint256 private constant READER_KEY = 1;
    uint256 private constant STRANGER_KEY = 2;
    address private constant FIRM = address(0xf00);
    /// @dev As in `vectors/public-request.json`.
    bytes32 private constant ANYONES_SEALING_KEY =
        0xbdaabcadf1c96719711f44de87eb34ddcf3a37f39305f8d8f46264137121a632;
    uint256 private constant CURVE_ORDER =
        0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141;

    bytes32 private readable;
    bytes32 private secret;

    function setUp() public {
        vm.recordLogs();
        readable = executor.constantOf(1);
        secret = executor.constantOf(2);
        executor.allow(secret, address(this));
        executor.allowRead(readable, vm.addr(READER_KEY));
        _evaluate();
        vm.warp(100);
        vm.recordLogs();
    }

    function test_aReplayIsRequestedOnce() public {
        Decryption.SignedRequest memory request = _request(READER_KEY, readable, readable);
        _assertOutcome(request, Decryption.Refusal.None);
        vm.assertEq(decryption.requestedAt(_id(request)), block.number);
        vm.assertEq(_submit(request).length, 0);
    }

    function test_everyHandleMustBeReadable() public {
        _assertOutcome(_request(READER_KEY, readable, secret), Decryption.Refusal.NotAllowed);
        _assertOutcome(_request(STRANGER_KEY, readable, readable), Decryption.Refusal.NotAllowed);
    }

    function test_theReaderOfPublicValuesReadsNothingElseWhateverItIsGranted() public {
        Decryption.SignedRequest memory request =
            _request(uint256(sha256("veilpay/anyone")), secret, secret);
        executor.allowRead(secret, request.reader);
        _assertOutcome(request, Decryption.Refusal.NotAllowed);
        executor.makePublic(secret);
        _assertOutcome(request, Decryption.Refusal.None);
    }

    function test_theListIsReadAtTheRequestsOwnPosition() public {
        Decryption.SignedRequest memory request = _request(READER_KEY, secret, secret);
        _assertOutcome(request, Decryption.Refusal.NotAllowed);
        executor.allowRead(secret, request.reader);
        _assertOutcome(request, Decryption.Refusal.None);
        executor.revoke(secret, request.reader);
        _assertOutcome(_request(READER_KEY, readable, secret), Decryption.Refusal.NotAllowed);
    }

    function test_aRequestExpiresAfterItsLastSecond() public {
        vm.warp(101);
        _assertOutcome(_request(READER_KEY, readable, readable), Decryption.Refusal.Expired);
    }

    function testFuzz_aGatewayCannotSwapInItsOwnKey(bytes32 publicKey) public {
        Decryption.SignedRequest memory request = _request(READER_KEY, readable, readable);
        vm.assume(publicKey != request.publicKey);
        request.publicKey = publicKey;
        _assertOutcome(request, Decryption.Refusal.Forged);
    }

    function test_aGatewayCannotChangeTheListsTheWayOrTheFold() public {
        Decryption.SignedRequest memory request = _request(READER_KEY, readable, readable);
        request.grants = _fullLists(1);
        _assertOutcome(request, Decryption.Refusal.Forged);
        request = _request(READER_KEY, readable, readable);
        request.viaLedger = true;
        _assertOutcome(request, Decryption.Refusal.Forged);
        (request.viaLedger, request.isFolded) = (false, false);
        _assertOutcome(request, Decryption.Refusal.Forged);
    }

    function testFuzz_theEventTellsKeyNodesOfTheFold(bool isFolded) public {
        Decryption.SignedRequest memory request = _request(READER_KEY, readable, readable);
        request.isFolded = isFolded;
        request.signature = _sign(READER_KEY, _id(request));
        (,,,,, bool told) = abi.decode(
            _submit(request)[0].data, (address, bytes32, bool, bytes32[], Quotas.Grantor[], bool)
        );
        vm.assertTrue(told == isFolded);
    }

    function testFuzz_aForgeryDoesNotUseUpTheId(bytes memory signature) public {
        Decryption.SignedRequest memory request = _request(READER_KEY, readable, readable);
        bytes memory genuine = request.signature;
        vm.assume(keccak256(signature) != keccak256(genuine));
        request.signature = signature;
        _assertOutcome(request, Decryption.Refusal.Forged);
        request.signature = genuine;
        _assertOutcome(request, Decryption.Refusal.None);
    }

    function test_theSignatureOnAPairAllowsItsTwoRequestsAndNothingElse() public {
        Decryption.SignedRequest[3] memory requests;
        for (uint256 i; i < 3; ++i) {
            requests[i] = _request(READER_KEY, readable, readable);
            requests[i].publicKey = bytes32(i);
        }
        bytes32[2] memory hashes = [Requests.hashOf(requests[0]), Requests.hashOf(requests[1])];
        bytes32 pair = keccak256(abi.encode(Requests.PAIR_TYPE, hashes[0], hashes[1]));
        bytes memory signature = _sign(READER_KEY, _digest(address(decryption), pair));

        for (uint8 i; i < 3; ++i) {
            requests[i].signature = signature;
            _assertOutcome(requests[i], Decryption.Refusal.Forged);
            for (uint8 place; place < 3; ++place) {
                for (uint8 other; other < 2; ++other) {
                    if (place == i && other + i == 1) continue;
                    requests[i].signature = abi.encodePacked(signature, place, hashes[other]);
                    _assertOutcome(requests[i], Decryption.Refusal.Forged);
                }
            }
        }
        for (uint8 i; i < 2; ++i) {
            requests[i].signature = abi.encodePacked(signature, i, hashes[1 - i]);
            _assertOutcome(requests[i], Decryption.Refusal.None);
        }
    }

    function test_theMirrorImageOfASignatureIsForged() public {
        Decryption.SignedRequest memory request = _request(READER_KEY, readable, readable);
        (uint8 v, bytes32 r, bytes32 s) = vm.sign(READER_KEY, _id(request));
        request.signature = abi.encodePacked(r, CURVE_ORDER - uint256(s), 55 - v);
        _assertOutcome(request, Decryption.Refusal.Forged);
    }

    function test_nobodySignsForTheZeroAddress() public {
        executor.allowRead(secret, address(0));
        Decryption.SignedRequest memory request = _request(READER_KEY, secret, secret);
        (request.reader, request.signature) = (address(0), new bytes(65));
        _assertOutcome(request, Decryption.Refusal.Forged);
    }

    function test_aRequestNamesOneToThirtyTwoHandles() public {
        Decryption.SignedRequest memory request = _request(READER_KEY, readable, readable);
        request.handles = new bytes32[](0);
        _assertOutcome(request, Decryption.Refusal.Malformed);
        request.handles = new bytes32[](33);
        _assertOutcome(request, Decryption.Refusal.Malformed);
    }

    function test_aPermanentGrantCountsOnceItsListIsShown() public {
        bytes32[] memory list = _listOf(executor.constantOf(3), secret);
        executor.allowReadForever(list, vm.addr(READER_KEY));
        Decryption.SignedRequest memory request = _request(READER_KEY, readable, secret);
        _assertOutcome(request, Decryption.Refusal.NotAllowed);
        request.grants = new bytes32[][](1);
        request.grants[0] = list;
        request.signature = _sign(READER_KEY, _id(request));
        _assertOutcome(request, Decryption.Refusal.None);
    }

    function test_aRequestShowsAtMostThirtyTwoListsOfOneToThirtyTwoHandles() public {
        Decryption.SignedRequest memory request = _request(READER_KEY, readable, readable);
        request.grants = new bytes32[][](1);
        _assertOutcome(request, Decryption.Refusal.Malformed);
        request.grants[0] = new bytes32[](33);
        _assertOutcome(request, Decryption.Refusal.Malformed);
        request.grants = _fullLists(33);
        _assertOutcome(request, Decryption.Refusal.Malformed);
        request.grants = _fullLists(32);
        request.signature = _sign(READER_KEY, _id(request));
        _assertOutcome(request, Decryption.Refusal.None);
    }

    function test_aRequestNamesTheGrantorOfEachHandle() public {
        executor.allow(secret, FIRM);
        vm.prank(FIRM);
        executor.allowRead(secret, vm.addr(READER_KEY));
        Quotas.Grantor[] memory grantors = _grantorsOf(_request(READER_KEY, readable, secret));
        vm.assertEq(grantors.length, 2);
        vm.assertEq(grantors[0].account, address(this));
        vm.assertEq(grantors[1].account, FIRM);
    }

    function test_publicValuesBesideAPrivateOneAreChargedToItsGrantor() public {
        _publishAsFirm();
        Quotas.Grantor[] memory grantors = _grantorsOf(_request(READER_KEY, secret, readable));
        vm.assertEq(grantors[0].account, address(this));
        vm.assertEq(grantors[1].account, address(this));
        grantors = _grantorsOf(_request(READER_KEY, readable, secret));
        vm.assertEq(grantors[0].account, address(this));
        vm.assertEq(grantors[1].account, address(this));
    }

    function test_aPublisherIsChargedForTheSharedRequestAndForNoOther() public {
        _publishAsFirm();
        uint256 anyone = uint256(sha256("veilpay/anyone"));
        for (uint256 change; change <= 7; ++change) {
            uint256 key = change == 1 ? STRANGER_KEY : anyone;
            Decryption.SignedRequest memory request = Decryption.SignedRequest(
                vm.addr(key),
                change == 2 ? _listOf(secret, secret) : _listOf(secret),
                change == 3 ? bytes32("one-time") : ANYONES_SEALING_KEY,
                change == 4 ? 100 : 2 ** 53 - 1,
                _fullLists(change == 5 ? 1 : 0),
                change != 6,
                change != 7,
                ""
            );
            request.signature = _sign(key, _id(request));
            Quotas.Grantor[] memory grantors = _grantorsOf(request);
            vm.assertEq(grantors.length, request.handles.length);
            for (uint256 i; i < grantors.length; ++i) {
                vm.assertEq(grantors[i].account, change == 0 ? FIRM : address(0));
                vm.assertTrue(grantors[i].hasQuota == (change == 0));
            }
        }
    }

    function test_oneViewAnswersForManyReads() public {
        address reader = vm.addr(READER_KEY);
        executor.allowReadForever(_listOf(secret), reader);
        Decryption.Read[] memory reads = new Decryption.Read[](4);
        reads[0] = Decryption.Read(reader, _listOf(secret), _fullLists(0));
        reads[1] = Decryption.Read(reader, _listOf(secret, readable), _fullLists(0));
        reads[2] = Decryption.Read(vm.addr(STRANGER_KEY), _listOf(secret), _fullLists(0));
        ReadAccess.Access[] memory answers = decryption.mayRead(reads);
        vm.assertTrue(answers[0].isAllowed && answers[0].isPermanent);
        vm.assertTrue(answers[1].isAllowed && !answers[1].isPermanent);
        vm.assertFalse(answers[2].isAllowed || answers[2].isPermanent);
        vm.assertFalse(answers[3].isAllowed || answers[3].isPermanent || answers[3].isPublic);
    }

    function test_aDenialDoesNotHoldUpItsBatch() public {
        Decryption.SignedRequest[] memory batch = new Decryption.SignedRequest[](2);
        batch[0] = _request(STRANGER_KEY, secret, secret);
        batch[1] = _request(READER_KEY, readable, readable);
        decryption.submit(batch);
        vm.assertEq(decryption.requestedAt(_id(batch[0])), 0);
        vm.assertEq(decryption.requestedAt(_id(batch[1])), block.number);
    }

    function test_aRequestIsPublicOnlyIfEveryHandleIs() public {
        executor.makePublic(secret);
        vm.assertTrue(_isPublic(_submit(_request(STRANGER_KEY, secret, secret))[0]));
        vm.assertFalse(_isPublic(_submit(_request(READER_KEY, secret, readable))[0]));
    }

    function test_nineKeyNodesVouchForOneValueOfOneHandle() public {
        executor.makePublic(secret);
        bytes memory signatures = _attest(eint.wrap(secret));
        decryption.checkSignatures(secret, 2, signatures);

        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        decryption.checkSignatures(secret, 3, signatures);
        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        decryption.checkSignatures(readable, 2, signatures);
        bytes memory eight = _signAll(keyNodeKeys, 8, 0);
        vm.expectPartialRevert(Rosters.TooFewSignatures.selector);
        decryption.checkSignatures(secret, 2, eight);
    }

    function _publishAsFirm() private {
        executor.allow(secret, FIRM);
        vm.prank(FIRM);
        executor.makePublic(secret);
    }

    function _grantorsOf(Decryption.SignedRequest memory request)
        private
        returns (Quotas.Grantor[] memory grantors)
    {
        (,,,, grantors) = abi.decode(
            _submit(request)[0].data, (address, bytes32, bool, bytes32[], Quotas.Grantor[])
        );
    }

    function _assertOutcome(Decryption.SignedRequest memory request, Decryption.Refusal refusal)
        private
    {
        Vm.Log[] memory logs = _submit(request);
        vm.assertEq(logs.length, 1);
        vm.assertEq(logs[0].topics[1], _id(request));
        if (refusal == Decryption.Refusal.None) {
            vm.assertEq(logs[0].topics[0], Decryption.Requested.selector);
        } else {
            vm.assertEq(logs[0].topics[0], Decryption.Denied.selector);
            vm.assertEq(keccak256(logs[0].data), keccak256(abi.encode(request.reader, refusal)));
        }
    }

    function _submit(Decryption.SignedRequest memory request) private returns (Vm.Log[] memory) {
        Decryption.SignedRequest[] memory batch = new Decryption.SignedRequest[](1);
        batch[0] = request;
        vm.getRecordedLogs();
        decryption.submit(batch);
        return vm.getRecordedLogs();
    }

    function _request(uint256 key, bytes32 first, bytes32 second)
        private
        view
        returns (Decryption.SignedRequest memory request)
    {
        request = Decryption.SignedRequest(
            vm.addr(key), new bytes32[](2), "one-time", 100, new bytes32[][](0), false, true, ""
        );
        (request.handles[0], request.handles[1]) = (first, second);
        request.signature = _sign(key, _id(request));
    }

    function _id(Decryption.SignedRequest memory request) private view returns (bytes32) {
        return _digest(address(decryption), Requests.hashOf(request));
    }

    function _fullLists(uint256 count) private pure returns (bytes32[][] memory lists) {
        lists = new bytes32[][](count);
        for (uint256 i; i < count; ++i) {
            lists[i] = new bytes32[](32);
        }
    }

    function _isPublic(Vm.Log memory requested) private pure returns (bool isPublic) {
        (,, isPublic) = abi.decode(requested.data, (address, bytes32, bool));
    }
}

contract DecryptionQuotasTest is Network {
    function test_aQuotaDoesNotCoverThePublicValuesOfAContractThatHasNone() public {
        address reader = address(0x4ead);
        address publisher = address(0xf00);
        _setQuota(address(this), 1_000, 0);
        bytes32 own = executor.constantOf(1);
        bytes32 published = executor.constantOf(2);
        executor.allowRead(own, reader);
        executor.allow(published, publisher);
        vm.prank(publisher);
        executor.makePublic(published);
        Quotas.Grantor[] memory grantors =
        executor.accessOf(reader, _listOf(own, published), new bytes32[][](0)).grantors;
        vm.assertTrue(grantors[0].hasQuota && !grantors[1].hasQuota);
        vm.assertEq(grantors[1].account, address(this));
    }

    function _registrar() internal pure override returns (address) {
        return REGISTRAR;
    }
}
