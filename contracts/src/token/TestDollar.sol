// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title An ERC-20 that is worth nothing, for trying a token out
contract TestDollar {
    string public constant name = "Test dollar";
    string public constant symbol = "TEST";
    uint8 public constant decimals = 6;
    /// @notice At first a million dollars.
    uint256 public totalSupply = 1e12;
    address private immutable _issuer;

    mapping(address account => uint256) public balanceOf;
    mapping(address owner => mapping(address spender => uint256)) public allowance;

    event Transfer(address indexed from, address indexed to, uint256 amount);
    event Approval(address indexed owner, address indexed spender, uint256 amount);

    error NotIssuer();

    /// @dev The app registry demands the first argument.
    constructor(address, address holder) {
        emit Transfer(address(0), _issuer = holder, balanceOf[holder] = totalSupply);
    }

    /// @notice Makes what each account lacks of `amount`, so a repeat adds nothing. Only the first holder may.
    function topUp(address[] calldata accounts, uint256 amount) external {
        require(msg.sender == _issuer, NotIssuer());
        for (uint256 i; i < accounts.length; ++i) {
            uint256 held = balanceOf[accounts[i]];
            if (held >= amount) continue;
            totalSupply += amount - held;
            balanceOf[accounts[i]] = amount;
            emit Transfer(address(0), accounts[i], amount - held);
        }
    }

    function approve(address spender, uint256 amount) external returns (bool) {
        emit Approval(msg.sender, spender, allowance[msg.sender][spender] = amount);
        return true;
    }

    function transfer(address to, uint256 amount) external returns (bool) {
        _move(msg.sender, to, amount);
        return true;
    }

    function transferFrom(address from, address to, uint256 amount) external returns (bool) {
        allowance[from][msg.sender] -= amount;
        _move(from, to, amount);
        return true;
    }

    function _move(address from, address to, uint256 amount) internal virtual {
        balanceOf[from] -= amount;
        balanceOf[to] += amount;
        emit Transfer(from, to, amount);
    }
}
