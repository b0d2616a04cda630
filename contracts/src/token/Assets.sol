// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @notice The part of ERC-20 that a token calls.
interface IERC20 {
    function name() external view returns (string memory);
    function symbol() external view returns (string memory);
    function decimals() external view returns (uint8);
    function balanceOf(address account) external view returns (uint256);
    function transfer(address to, uint256 amount) external returns (bool);
    function transferFrom(address from, address to, uint256 amount) external returns (bool);
}

/// @title Moving an ERC-20, which is judged by what it does and not by what it returns
library Assets {
    error AssetRefused();
    error WrongAmountArrived();

    function takeIn(IERC20 asset, address from, uint64 amount) internal {
        uint256 held = asset.balanceOf(address(this));
        bool isConfirmed =
            _call(asset, abi.encodeCall(IERC20.transferFrom, (from, address(this), amount)));
        if (asset.balanceOf(address(this)) == held + amount) return;
        require(isConfirmed, AssetRefused());
        revert WrongAmountArrived();
    }

    /// @dev Some assets pay, and yet return false. Refusing a fee here would lock all the money in.
    function payOut(IERC20 asset, address to, uint64 amount) internal returns (uint64 fee) {
        if (amount == 0) return 0;
        (uint256 held, uint256 had) = (asset.balanceOf(address(this)), asset.balanceOf(to));
        bool isConfirmed = _call(asset, abi.encodeCall(IERC20.transfer, (to, amount)));
        require(isConfirmed || asset.balanceOf(address(this)) + amount == held, AssetRefused());
        uint256 has = asset.balanceOf(to);
        if (has >= had && has - had < amount) return amount - uint64(has - had);
    }

    /// @dev Whether the asset says that it has done so. Some return nothing where the standard says `true`.
    function _call(IERC20 asset, bytes memory call) private returns (bool) {
        (bool succeeded, bytes memory answer) = address(asset).call(call);
        require(succeeded, AssetRefused());
        return answer.length == 0 || abi.decode(answer, (bool));
    }
}
