// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @notice An encrypted, exact, signed integer. What a contract holds is a handle: the name of a
/// ciphertext that the operators compute off the ledger.
type eint is bytes32;

using Veil for eint global;

/// @notice The part of the Executor that the library calls.
interface IExecutor {
    function input(bytes calldata data, address sender, uint8 limbs) external returns (bytes32);
    function constantOf(uint64 value) external returns (bytes32);
    function add(bytes32 a, bytes32 b) external returns (bytes32);
    function sub(bytes32 a, bytes32 b) external returns (bytes32);
    function neg(bytes32 a) external returns (bytes32);
    function mul(bytes32 a, uint16 k) external returns (bytes32);
    function fold(bytes32 a) external returns (bytes32);
    function allow(bytes32 handle, address account) external;
    function allowRead(bytes32 handle, address account) external;
    function allowTransient(bytes32 handle, address account) external;
    function revoke(bytes32 handle, address account) external;
    function makePublic(bytes32 handle) external;
    function canUse(bytes32 handle, address account) external view returns (bool);
    function isPublic(bytes32 handle) external view returns (bool);
}

/// @notice The part of the Decryption contract that the library calls.
interface IDecryption {
    function executor() external view returns (address);
    function checkSignatures(bytes32 handle, int256 value, bytes calldata signatures) external view;
}

/// @notice The part of the AppRegistry that the library calls.
interface IAppRegistry {
    function originOf(address app) external view returns (address creator, bytes32 codeHash);
}

/// @title Computing on encrypted integers
/// @notice Call `Veil.connect` in your constructor, and keep three rules in mind.
///
/// A result is yours only until the transaction ends. Call `allowThis` on whatever you store.
///
/// Nothing wraps or rounds. Instead every value has a public width (1 to 8 limbs of 8 bits) and a
/// public bound on each limb, and an operation reverts if it would pass 8 limbs or a bound of 2^42.
/// Bounds only grow, so restart long-lived sums, and check `bound` of a handle from a stranger.
///
/// Whoever opens a sum sees the sum of each limb, which can give away the very numbers that were
/// added. `fold` or `normalize` it before you show it to anyone who must not know those.
library Veil {
    /// @custom:storage-location erc7201:veilpay.network
    struct Network {
        IExecutor executor;
        IDecryption decryption;
    }

    bytes32 private constant NETWORK_SLOT =
        keccak256(abi.encode(uint256(keccak256("veilpay.network")) - 1)) & ~bytes32(uint256(0xff));

    error WrongCarryCount(uint256 needed);

    /// @notice Joins a network. One address is enough, on any chain.
    /// @param decryption The Decryption contract that the network file names.
    function connect(address decryption) internal {
        Network storage network = _network();
        network.decryption = IDecryption(decryption);
        network.executor = IExecutor(IDecryption(decryption).executor());
    }

    /// @notice Who is having the app registry create this contract. Call it only in a constructor,
    /// where `msg.sender` is the registry. It reverts if an account deploys the contract directly.
    function creator() internal view returns (address account) {
        (account,) = IAppRegistry(msg.sender).originOf(address(this));
    }

    // Making values

    /// @notice Takes in an unsigned number below 256^limbs that `msg.sender` encrypted for this
    /// contract. Its bound is 255.
    /// @dev The operators check the proof, not the ledger. An input that is malformed, or was made
    /// for another contract, sender or width, does not revert: its value is zero.
    function fromExternal(bytes calldata input, uint8 limbs) internal returns (eint) {
        return eint.wrap(_executor().input(input, msg.sender, limbs));
    }

    /// @notice A public constant, in a form that can meet encrypted values.
    function asEint(uint64 value) internal returns (eint) {
        return eint.wrap(_executor().constantOf(value));
    }

    // Computing. An operand that was never assigned counts as zero.

    /// @notice `a + b`. The bounds add.
    function add(eint a, eint b) internal returns (eint) {
        return eint.wrap(_executor().add(_operand(a), _operand(b)));
    }

    /// @notice `a - b`, which may be negative. The bounds add.
    function sub(eint a, eint b) internal returns (eint) {
        return eint.wrap(_executor().sub(_operand(a), _operand(b)));
    }

    /// @notice `-a`.
    function neg(eint a) internal returns (eint) {
        return eint.wrap(_executor().neg(_operand(a)));
    }

    /// @notice `a * k` for a public `k`. The bound is multiplied by the sum of k's two bytes, and a
    /// `k` of 256 or more adds a limb.
    function mul(eint a, uint16 k) internal returns (eint) {
        return eint.wrap(_executor().mul(_operand(a), k));
    }

    // Showing a sum without its parts

    /// @notice The same value in one limb, so that opening it shows the value and nothing more.
    /// @dev The bound becomes that of the whole value, which must still be at most 2^42. That
    /// allows 1,024 inputs of four limbs. For anything larger there is `normalize`.
    function fold(eint a) internal returns (eint) {
        return eint.wrap(_executor().fold(_operand(a)));
    }

    /// @notice The same value with a byte in every limb but the last, so that opening it shows
    /// the value and nothing more. The sender, who must be able to read `a`, supplies its carries.
    /// @dev No carries can change the value. But those of another handle hide nothing, so have the
    /// sender name the handle that they were made for.
    /// @param carries From the SDK's `encryptCarries`: digits in base 255, most significant first.
    /// Limb i of each belongs to the carry out of limb i of `a`.
    function normalize(eint a, bytes[] calldata carries) internal returns (eint) {
        require(carries.length == carryInputs(a), WrongCarryCount(carryInputs(a)));
        if (carries.length == 0) return a;
        uint8 limbs = width(a) - 1;
        // A carry may be negative and an input may not, so the leading digits come raised by 128.
        eint offset = asEint(uint64(0x8080808080808080 >> (64 - 8 * uint256(limbs))));
        eint carry = fromExternal(carries[0], limbs).sub(offset);
        for (uint256 i = 1; i < carries.length; ++i) {
            carry = carry.mul(255).add(fromExternal(carries[i], limbs));
        }
        // 256 times the carries is added one limb up, and taken away in place.
        return a.add(carry.mul(256)).sub(carry.mul(255)).sub(carry);
    }

    /// @notice How many inputs `normalize` takes. It follows from the bound, which is public.
    /// @dev A fifth would overflow the result's bound. Four carry limbs of up to 2^38.
    function carryInputs(eint a) internal pure returns (uint256 count) {
        if (width(a) <= 1) return 0;
        count = 1;
        while (count < 4 && 127 * 255 ** count < bound(a)) ++count;
    }

    // Granting. Each returns its value, so that calls chain: `x.allowThis().allowRead(owner)`.

    /// @notice Lets this contract use `value` in later transactions.
    function allowThis(eint value) internal returns (eint) {
        return allow(value, address(this));
    }

    /// @notice Lets `account` decrypt `value`, compute on it and grant it. Meant for contracts:
    /// the account can grant itself anew, so revoking this may take nothing away.
    function allow(eint value, address account) internal returns (eint) {
        _executor().allow(eint.unwrap(value), account);
        return value;
    }

    /// @notice Lets `account` decrypt `value`, and nothing else. Meant for people.
    function allowRead(eint value, address account) internal returns (eint) {
        _executor().allowRead(eint.unwrap(value), account);
        return value;
    }

    /// @notice Lets `account` compute on `value` and grant it until this transaction ends. That is
    /// long enough to grant itself for good, so it takes as much trust as `allow`.
    function allowTransient(eint value, address account) internal returns (eint) {
        _executor().allowTransient(eint.unwrap(value), account);
        return value;
    }

    /// @notice Withdraws what this contract granted `account`. Grants by others stand.
    function revoke(eint value, address account) internal returns (eint) {
        _executor().revoke(eint.unwrap(value), account);
        return value;
    }

    /// @notice Lets anyone decrypt `value`, for ever.
    function makePubliclyDecryptable(eint value) internal returns (eint) {
        _executor().makePublic(eint.unwrap(value));
        return value;
    }

    // Checking

    /// @notice Whether the caller may compute on `value`. Require it of every handle that you take
    /// as an argument, or a stranger can have you work on a secret that only you may use.
    function isSenderAllowed(eint value) internal view returns (bool) {
        return isAllowed(value, msg.sender);
    }

    /// @notice Whether `account` may compute on `value`. A grant by `allowRead` does not count.
    function isAllowed(eint value, address account) internal view returns (bool) {
        return _executor().canUse(eint.unwrap(value), account);
    }

    function isPubliclyDecryptable(eint value) internal view returns (bool) {
        return _executor().isPublic(eint.unwrap(value));
    }

    /// @notice Reverts unless a threshold of key nodes signed that `value` decrypts to `plaintext`.
    /// @dev The signatures stay valid for ever. Acting on them only once is up to you.
    function checkSignatures(eint value, int256 plaintext, bytes calldata signatures)
        internal
        view
    {
        _network().decryption.checkSignatures(eint.unwrap(value), plaintext, signatures);
    }

    function isInitialized(eint value) internal pure returns (bool) {
        return eint.unwrap(value) != 0;
    }

    /// @notice The number of limbs in `value`.
    function width(eint value) internal pure returns (uint8) {
        return uint8(uint256(eint.unwrap(value)) >> 48);
    }

    /// @notice The largest magnitude that any limb of `value` can have.
    function bound(eint value) internal pure returns (uint48) {
        return uint48(uint256(eint.unwrap(value)));
    }

    function _operand(eint value) private returns (bytes32) {
        return eint.unwrap(isInitialized(value) ? value : asEint(0));
    }

    function _executor() private view returns (IExecutor) {
        return _network().executor;
    }

    function _network() private pure returns (Network storage network) {
        bytes32 slot = NETWORK_SLOT;
        assembly ("memory-safe") {
            network.slot := slot
        }
    }
}
