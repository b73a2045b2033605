// TestBankTransfersKeepTheTotal in test/e2e runs this until it kills it, and checks each sum that it prints.

import { randomInt } from "node:crypto";
import { setTimeout } from "node:timers/promises";

import { Redis } from "ioredis";

import { Client, StaleError, type Session } from "../src/index.js";

interface Bank {
  name: string;
  keys: string[];
  spans_tables: boolean;
}

const sharedAccountCount = 16;

async function auditAndTransfer(session: Session, bank: Bank): Promise<void> {
  const accounts = (await session.getMany(bank.keys, { snapshot: bank.spans_tables })).map((result, index) => {
    if (result instanceof StaleError) throw result;
    return { key: bank.keys[index], balance: Number(result.value?.toString() ?? 0), version: result.version };
  });
  const sum = accounts.reduce((total, { balance }) => total + balance, 0);
  console.log("audit", bank.name, String(sum));
  const payerIndex = randomInt(sharedAccountCount);
  const payer = accounts[payerIndex];
  const payee = accounts[(payerIndex + randomInt(1, sharedAccountCount)) % sharedAccountCount];
  const amount = randomInt(1, 50);
  await session.commit({
    ifVersions: { [payer.key]: payer.version, [payee.key]: payee.version },
    sets: { [payer.key]: String(payer.balance - amount), [payee.key]: String(payee.balance + amount) },
  });
  console.log("transfer", bank.name, String(amount));
}

const banks = JSON.parse(process.argv[3]) as Bank[];
const client = new Client(new Redis(`redis://${process.argv[2]}`).on("error", () => undefined));
for (let session: Session | undefined; ; await setTimeout(5)) {
  try {
    session ??= await client.createSession();
    await auditAndTransfer(session, banks[randomInt(banks.length)]);
  } catch {
    // Faults cause refusals, conflicts and connection errors. The test requires a number of successes.
  }
}
