// With the archive stopped, one file of one node's ledger is lost or cut short, in a way that RocksDB takes for no damage: the end of its manifest on
// node 0, and on node 1 the older of two logs. Once /ready says 200, the node must have all that is not released. Use an odd seed. In the control nothing is lost.
import { randomBytes } from 'node:crypto';
import { readdirSync, rmSync, statSync, truncateSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { operations } from '../protocol/actions.js';
import { forEach } from '../trials.js';
import { searchOnceReady, stopArchive } from './whole-again.js';

export { checks } from './whole-again.js';

const LOST_BYTES = 1_000;
/** RocksDB begins a second log when one table has 32 MB. */
const [AUTHORS, POSTS_EACH] = [12, 190];

const filesOf = (machine, pattern) => readdirSync(machine.path('data/ledger')).filter((name) => pattern.test(name)).sort().map((name) => machine.path(`data/ledger/${name}`));

async function post({ crowd, courier }) {
  const authors = await Promise.all(Array.from({ length: AUTHORS }, () => crowd.enrol()));
  await Promise.all(authors.map(async (author) => {
    const space = (await courier.perform(author, operations.createSpace('Essays', true))).created - 1;
    await forEach(Array(POSTS_EACH), 4, () => courier.perform(author, operations.post(space, randomBytes(16_384))));
  }));
}

export async function trouble(scene) {
  const { machines: [first, second], archive, recorder, seconds, isControl } = scene;
  const strike = async (fault, machine, pattern, harm) => {
    await sleep(1_000 * seconds).then(() => machine.kill());
    const files = filesOf(machine, pattern);
    recorder.log.announce('fault', { fault, node: machine.id, sizes: files.map((file) => statSync(file).size) });
    if (!isControl) harm(files[0]);
    await machine.plugIn().then(() => machine.start());
    await searchOnceReady(machine, scene);
  };
  await stopArchive(scene).then(() => sleep(1_000 * seconds));
  await first.restartWith([]).then(() => recorder.untilWell(first.id));
  await strike("the end of the ledger's manifest is lost", first, /^MANIFEST/, (file) => truncateSync(file, statSync(file).size - LOST_BYTES));
  await post(recorder);
  await strike("the ledger's older log is lost", second, /\.log$/, rmSync);
  archive.start();
}
