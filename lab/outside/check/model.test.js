import assert from 'node:assert/strict';
import { Model } from './model.js';

// A stall puts off the delays of accounts in any series.
const model = new Model();
const numbers = [5, 22_000e8 + 6];
for (const number of numbers) model.accounts[number] = { access: { pending: { due: 1_000 } } };
model.passStalls(30_000);
assert.deepEqual(numbers.map((number) => model.accounts[number].access.pending.due), [31_000, 31_000]);
