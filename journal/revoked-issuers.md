# What a revoked token adds before the source has heard

## Problem

`credential revoke --identity-dir` reaches the nodes while the source is down. A leader that then reaches none of them
[accepts the token](bugs/revoked-token-adds-lasting-admin.md), which can add another.

## Options

Only the last was built.

| option | result |
| --- | --- |
| Require the node identity while any listed node is silent | One dead cache of a thousand would stop every token from adding a credential. |
| Require it while no node answers | The nodes that answer can be those that missed the revocation, such as the other members. |
| A node revokes the credentials that are new to it and come from the token | A node that lags would revoke those from before the leak, and so stop applications. |
| The command sends the latest version of the credentials, and each credential lists its issuers with the version at which they acted | Chosen. |

A credential lists all its ancestors, because the token's child can add a grandchild and be revoked before any node sees it.
Both additions are optional fields, which the last release ignores or keeps, so they need no cluster version. They have an effect once the leader and one reached node have this release.

## What stays

The token's other changes are not reverted, so the leader now [refuses them](bugs/revoked-token-changes-settings.md) unless half of the other nodes answer.
