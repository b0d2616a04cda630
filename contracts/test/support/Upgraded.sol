// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Decryption} from "../../src/Decryption.sol";
import {Executor} from "../../src/Executor.sol";
import {Releases} from "../../src/upgrades/Releases.sol";
import {Succession} from "../../src/upgrades/Succession.sol";
import {Deployer} from "./Deployer.sol";
import {Network} from "./Network.sol";
import {vm} from "./Test.sol";

/// @dev A network that began with the released executor. Only firms and tokens that run the code of
/// `committees.releases()` can bring their values along.
abstract contract Upgraded is Network {
    /// @dev `decryption` stays the first, which apps and signatures name.
    Decryption internal secondDecryption;

    function _deployExecutor() internal virtual override returns (Executor, Decryption) {
        Deployer deployer = new Deployer();
        address first =
            deployer.create("released/b170554/Executor", abi.encode(_registrar(), checkpoints));
        address second =
            deployer.create("released/b170554/Decryption", abi.encode(first, committees));
        return (Executor(first), Decryption(second));
    }

    function _releaseCode(bytes32 name, address code) internal {
        Releases releases = committees.releases();
        vm.prank(address(committees));
        releases.release(name, code);
    }

    /// @dev From here on `executor` is the second.
    function _createSecondExecutor() internal {
        _follow(0, 14, _setup());
        executor = Executor(committees.releases().codeOf("second executor"));
        secondDecryption = Decryption(committees.releases().codeOf("second decryption"));
    }

    function _follow(uint256 first, uint256 end, bytes memory setup) internal {
        Succession succession = Succession(committees.releases().codeOf("succession"));
        for (uint256 seat = first; seat < end; ++seat) {
            vm.prank(vm.addr(operatorKeys[seat]));
            succession.follow(committees, setup);
        }
    }

    function _setup() internal view returns (bytes memory) {
        return abi.encode(_registrar(), checkpoints, appRegistry);
    }
}
