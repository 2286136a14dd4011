import assert from 'node:assert/strict';
import { repeats } from './once.js';

const [TREASURY, BUYER] = [1, 2];
const part = { kind: 'payFrom', payer: TREASURY, recipient: BUYER, amount: 1, reference: 'No. 2', left: 3 };
const refund = (name, amount) => ({ kind: 'changeClaim', account: TREASURY, change: { deed: 'refund', party: BUYER, name, amount } });
const repeatsAmong = (...operations) => [...repeats(operations.map((operation, position) => ({ action: { signer: 3, operation }, verdict: 0, position, block: { time: 0 } })))].length;
const paying = (debt, paid) => ({ kind: 'payDebt', payer: BUYER, debt: { creditor: TREASURY, name: 'Eggs', ...debt }, paid, amount: 1 });

assert.equal(repeatsAmong(...[0, 1, 1].map((paid) => paying({ kind: 'invoice', debtor: BUYER }, paid))), 1);
assert.equal(repeatsAmong(...[5, 6, 5].map((made) => paying({ kind: 'request', made }, 0))), 1);
assert.equal(repeatsAmong(refund('No. 2', 3), part, part), 1);
assert.equal(repeatsAmong(refund('No. 2', 3), part, refund('No. 3', 4), part), 1);
assert.equal(repeatsAmong(refund('No. 2', 3), part, refund('No. 2', 4), part), 0, 'a refund that is raised has as much left again');
