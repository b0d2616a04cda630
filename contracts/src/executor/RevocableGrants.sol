// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Debt, NO_DEBT} from "../lib/Debt.sol";

enum Right {
    None,
    Read,
    Use
}

/// @notice The revocable grants that one account holds on one handle, one for each grantor.
/// @dev There is nearly always a single grantor. The first slot holds that grant and answers every
/// question, so a grant writes one slot and a check reads one.
struct Holding {
    address firstGrantor;
    /// @dev None only if there is no grant at all: a later one moves up when the first is revoked.
    Right firstRight;
    bool hasLaterUse;
    /// @dev Has a meaning only while some grant is one of use.
    Debt debt;
    uint256 laterUses;
    address[] laterGrantors;
    mapping(address grantor => LaterGrant) later;
}

struct LaterGrant {
    Right right;
    /// @dev In `laterGrantors`.
    uint64 position;
}

using RevocableGrants for Holding global;

library RevocableGrants {
    function canRead(Holding storage holding) internal view returns (bool) {
        return holding.firstRight != Right.None;
    }

    function canUse(Holding storage holding) internal view returns (bool) {
        return holding.firstRight == Right.Use || holding.hasLaterUse;
    }

    /// @notice Raises `grantor`'s grant to `right`, and never lowers it.
    /// @dev The smaller debt stays, so that nobody can burden a right by granting it again.
    function raise(Holding storage holding, address grantor, Right right, Debt debt)
        internal
        returns (bool changed)
    {
        if (!canRead(holding)) {
            (holding.firstGrantor, holding.firstRight, holding.debt) = (grantor, right, debt);
            return true;
        }
        if (right == Right.Use) holding.debt = canUse(holding) ? holding.debt.min(debt) : debt;
        if (holding.firstGrantor == grantor) {
            changed = right > holding.firstRight;
            if (changed) holding.firstRight = right;
            return changed;
        }

        LaterGrant storage grant = holding.later[grantor];
        if (right <= grant.right) return false;
        if (grant.right == Right.None) {
            grant.position = uint64(holding.laterGrantors.length);
            holding.laterGrantors.push(grantor);
        }
        grant.right = right;
        if (right == Right.Use) holding.hasLaterUse = ++holding.laterUses != 0;
        return true;
    }

    /// @notice Removes `grantor`'s grant, if there is one.
    function remove(Holding storage holding, address grantor) internal returns (bool changed) {
        if (!canRead(holding)) return false;
        if (holding.firstGrantor != grantor) return _removeLater(holding, grantor) != Right.None;

        uint256 count = holding.laterGrantors.length;
        if (count == 0) {
            (holding.firstGrantor, holding.firstRight, holding.debt) =
            (address(0), Right.None, NO_DEBT);
        } else {
            holding.firstGrantor = holding.laterGrantors[count - 1];
            holding.firstRight = _removeLater(holding, holding.firstGrantor);
        }
        return true;
    }

    function _removeLater(Holding storage holding, address grantor) private returns (Right) {
        LaterGrant memory grant = holding.later[grantor];
        if (grant.right == Right.None) return Right.None;

        address last = holding.laterGrantors[holding.laterGrantors.length - 1];
        holding.laterGrantors[grant.position] = last;
        holding.later[last].position = grant.position;
        holding.laterGrantors.pop();
        delete holding.later[grantor];
        if (grant.right == Right.Use) holding.hasLaterUse = --holding.laterUses != 0;
        return grant.right;
    }
}
