#!/usr/bin/env node
// An honest node on an old copy of its machine signs a slot twice, under load, and is suspended. Its operator then takes the seat back
// by the commands of docs/OPERATING.md, with no vote. It exits with 2 if no rollback led to a conviction.
import assert from 'node:assert/strict';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { Federation } from './faults/federation.js';
import { Machine } from './faults/machine.js';
import { firstOfFreePorts } from './faults/ports.js';
import { Power } from './faults/power.js';
import { Switchboard } from './faults/switchboard.js';
import { supermajority } from './protocol/trust.js';
import { Log } from './record/log.js';
import { Recorder } from './record/recorder.js';

const NODES = Number(process.argv[2] ?? 5);
const ROLLBACKS = 4;
setTimeout(() => assert.fail('the seat was not back in time'), 600_000);

const federation = new Federation(mkdtempSync(join(tmpdir(), 'seat-back-')));
const port = await firstOfFreePorts(2 * NODES);
const places = Array.from({ length: NODES }, (_, id) => ({ api: `127.0.0.1:${port + 2 * id}`, peer: `127.0.0.1:${port + 2 * id + 1}` }));
await federation.found(places);
const switchboard = new Switchboard();
await switchboard.open(places);
const log = new Log(federation.path('record.jsonl'));
const power = await Power.install(federation);
const machines = places.map((_, id) => new Machine(id, federation, switchboard.settingsOf(id), power, log));
process.on('exit', (code) => code === 1 || rmSync(federation.folder, { recursive: true, force: true, maxRetries: 20 }));
await Promise.all(machines.map((machine) => machine.plugIn()));
machines.forEach((machine) => machine.start());
const recorder = new Recorder(federation.access, log, 1);
await recorder.crowd.gather(recorder.council);
switchboard.delay(() => 40);
setInterval(() => recorder.courier.unsettled < 50 && recorder.crowd.pay(), 50);

const [victim, ...others] = machines;
const far = others.slice(1 - supermajority(NODES)).map(({ id }) => id);
const near = others.map(({ id }) => id).filter((id) => !far.includes(id));
const between = (one, other) => switchboard.cut((from, to) => (one.includes(from) && other.includes(to)) || (other.includes(from) && one.includes(to)));
const governance = () => recorder.courier.read('governance');

/** The machine is copied as a split begins. It then signs one more event, which only the near nodes hear. */
async function rollBackInAStall() {
  await Promise.all(machines.map(({ id }) => recorder.untilWell(id)));
  await sleep(2_000);
  victim.pause();
  await sleep(100);
  const [rejoinVictim, rejoinNear] = [between([victim.id], far), between(near, far)];
  await victim.backUp();
  await sleep(9_000);
  await victim.kill();
  await victim.rollBack();
  const restored = victim.signed;
  const meetNear = between([victim.id], near);
  switchboard.harm('reset', (from, to) => !far.includes(from) || !far.includes(to));
  await sleep(200);
  rejoinVictim();
  victim.start();
  for (const due = Date.now() + 25_000; victim.signed === restored && Date.now() < due; ) await sleep(5);
  rejoinNear();
  meetNear();
  await recorder.crowd.probe();
  await sleep(8_000);
}

for (let left = ROLLBACKS; (await governance()).convictions.length === 0; left--) {
  if (left === 0) process.exit(2);
  await rollBackInAStall();
}
while ((await governance()).seats.length === NODES) await sleep(500);
const suspended = await governance();
console.log('The node is suspended.');

await victim.kill();
await federation.rekey(victim.id);
console.log(await federation.commons('roster', 'rekey', 'coop0/new-keys', '--as', 'operator', '--node', places[1].api, '--dir', 'coop0'));
victim.start();
await recorder.untilWell(victim.id);

// So many stop that nothing is ordered without the seat.
await Promise.all(others.slice(supermajority(NODES) - 1).map((machine) => machine.kill()));
await recorder.crowd.probe();
const { seats, convictions, proposalCount } = await governance();
assert.equal(seats.length, NODES);
assert.deepEqual(convictions.map(({ seatId }) => seatId), [victim.id]);
assert.equal(proposalCount, suspended.proposalCount);
console.log('The seat is back with no vote, and the network depends on it.');
process.exit(0);
