#!/usr/bin/env node
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { catchesEveryPlant } from './check/plants.js';
import { report } from './check/report.js';
import { churnRoster } from './faults/faults.js';
import { Federation } from './faults/federation.js';
import { Machine } from './faults/machine.js';
import { Power } from './faults/power.js';
import { bouts, fight } from './faults/schedule.js';
import { Switchboard } from './faults/switchboard.js';
import { slowestCheckMillis } from './protocol/pairing.js';
import { Random } from './random.js';
import { Log, now } from './record/log.js';
import { Recorder } from './record/recorder.js';

const USAGE = `Checks the promises from outside: see docs/PROMISES.md. It exits with 1 if one is broken.

  run     [--seed 1] [--nodes 7] [--seconds 240] [--rate 500] [--only FAULT,...] [--port 23000] [--dir NEW] [--plant]
          Founds a network here, loads it, inflicts faults, and checks the record. Keeps its folder if a promise is broken.
          With --plant, it then plants a breach of each promise in the record, and demands that the checker finds it.
  found   --dir NEW --hosts HOST,...
          Founds a network for other machines, on ports 8700 and 8800. Machine i needs founded/ and coop<i>/node/.
  record  --dir FOUNDED --record FILE [--seed 1] [--seconds 240] [--rate 500]
          Loads that network and checks the record. You inflict the faults, and heal them all before the time is up.
  check   --record FILE [--apart FROM-UNTIL]...
          Checks a record again. Between those seconds since 1970, you kept any supermajority from meeting.`;

/** With the first bit of the seed, a node that is away for some seconds comes back by a snapshot. With the second, epochs are short. */
const [SNAPSHOT_BIT, CHURN_BIT] = [1, 2];

const text = (fallback) => ({ type: 'string', ...(fallback && { default: fallback }) });

const { positionals, values: options } = parseArgs({
  allowPositionals: true,
  options: {
    seed: text('1'), nodes: text('7'), seconds: text('240'), rate: text('500'), port: text('23000'),
    plant: { type: 'boolean' }, only: text(), dir: text(), hosts: text(), record: text(), apart: { type: 'string', multiple: true, default: [] },
  },
});

/** Records while `trouble` goes on, and gives the record. */
async function recordDuring(federation, log, path, trouble) {
  const recorder = new Recorder(federation.access, log, options.seed);
  try {
    await recorder.start(Number(options.rate));
    await trouble(recorder, now() + 1_000 * options.seconds);
    await recorder.finish();
  } catch (error) {
    log.announce('brokenOff', { why: error.stack });
  }
  log.announce('done', { slowestCheckMillis });
  await log.close();
  return Log.read(path);
}

const commands = {
  async run() {
    const federation = new Federation(options.dir ?? mkdtempSync(join(tmpdir(), 'outside-')));
    const loopback = (offset) => `127.0.0.1:${Number(options.port) + offset}`;
    const places = Array.from({ length: options.nodes }, (_, id) => ({ api: loopback(2 * id), peer: loopback(2 * id + 1) }));
    await federation.found(places);
    const switchboard = new Switchboard();
    await switchboard.open(places);
    const path = options.record ?? federation.path('record.jsonl');
    const log = new Log(path);
    const snapshots = options.seed & SNAPSHOT_BIT ? ['snapshot-blocks = 16'] : [];
    const power = await Power.install(federation);
    const machines = places.map((_, id) => new Machine(id, federation, [...switchboard.settingsOf(id), ...snapshots], power, log));
    await Promise.all(machines.map((machine) => machine.plugIn()));
    machines.forEach((machine) => machine.start());
    const entries = await recordDuring(federation, log, path, async (recorder, end) => {
      const scene = { seed: options.seed, random: new Random(options.seed, 'churn'), federation, machines, switchboard, recorder };
      const churning = options.seed & CHURN_BIT && churnRoster(scene, () => now() > end);
      for (const bout of bouts(options.seed, places.length, options.only?.split(','))) {
        if (now() > end) break;
        await fight(bout, scene);
      }
      await recorder.expect('the roster comes to rest', Promise.resolve(churning));
    });
    await Promise.all(machines.map((machine) => machine.kill()));
    const isKept = report(entries).length === 0 && (!options.plant || catchesEveryPlant(entries));
    if (isKept && !options.dir) rmSync(federation.folder, { recursive: true });
    if (!isKept) console.log(`The record and the nodes' logs are in ${federation.folder}`);
    return isKept;
  },

  async found() {
    await new Federation(options.dir).found(options.hosts.split(',').map((host) => ({ api: `${host}:8700`, peer: `${host}:8800` })));
    rmSync(join(options.dir, 'program'), { recursive: true });
    return true;
  },

  async record() {
    const wait = (_, end) => sleep(end - now());
    return report(await recordDuring(new Federation(options.dir), new Log(options.record), options.record, wait)).length === 0;
  },

  async check() {
    const told = options.apart.flatMap((span) => {
      const [from, until] = span.split('-').map((seconds) => 1_000 * seconds);
      return [{ kind: 'apart', at: from, sides: [] }, { kind: 'together', at: until, since: from }];
    });
    return report((await Log.read(options.record)).concat(told)).length === 0;
  },
};

process.setMaxListeners(0);
for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(2));
if (!Object.hasOwn(commands, positionals[0])) {
  console.error(USAGE);
  process.exit(2);
}
process.exit((await commands[positionals[0]]()) ? 0 : 1);
