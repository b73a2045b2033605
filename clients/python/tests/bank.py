"""TestBankTransfersKeepTheTotal in test/e2e runs this until it kills it, and checks each sum that it prints."""

import contextlib
import json
import random
import sys
import time
from typing import Any

import redis

import freshpath

SHARED_ACCOUNT_COUNT = 16


def audit_and_transfer(session: freshpath.Session, bank: dict[str, Any]) -> None:
    balances, versions = {}, {}
    for key, result in zip(bank["keys"], session.get_many(bank["keys"], snapshot=bank["spans_tables"]), strict=True):
        if isinstance(result, freshpath.StaleError):
            raise result
        balances[key], versions[key] = int(result.value or 0), result.version
    print("audit", bank["name"], sum(balances.values()), flush=True)
    payer, payee = random.sample(bank["keys"][:SHARED_ACCOUNT_COUNT], 2)
    amount = random.randint(1, 50)
    session.commit(
        if_versions={payer: versions[payer], payee: versions[payee]},
        sets={payer: str(balances[payer] - amount), payee: str(balances[payee] + amount)},
    )
    print("transfer", bank["name"], amount, flush=True)


def run_client(address: str, banks: list[dict[str, Any]]) -> None:
    session = None
    while True:
        with contextlib.suppress(freshpath.FreshpathError, redis.RedisError):
            session = session or freshpath.Client(redis.Redis.from_url(f"redis://{address}")).create_session()
            audit_and_transfer(session, random.choice(banks))
        time.sleep(0.005)


if __name__ == "__main__":
    run_client(sys.argv[1], json.loads(sys.argv[2]))
