// Further faults for the bouts: a node loses a part of its data folder, or gets that part back from an older copy, and nobody tells it.
// One whose whole ledger or event log is gone or old is held to all that the clients had seen, as one on an empty disk is.
import { cpSync, readdirSync, rmSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { startAfresh } from '../faults/faults.js';

export { checks } from './damage.js';

const namesIn = (machine, folder, pattern) => readdirSync(machine.path(folder)).filter((name) => pattern.test(name)).sort().map((name) => `${folder}/${name}`);
const remove = (machine, names) => names.forEach((name) => rmSync(machine.path(name), { recursive: true }));

const lost = (...parts) => (machine, scene) => startAfresh(machine, scene, () => {
  remove(machine, parts.map((part) => `data/${part}`));
  return machine.plugIn();
});

const old = (part) => async (machine, scene) => {
  if (!machine.hasBackup) await machine.backUp().then(() => sleep(3_000));
  return startAfresh(machine, scene, () => {
    remove(machine, [`data/${part}`]);
    cpSync(machine.path(`backup/${part}`), machine.path(`data/${part}`), { recursive: true });
    return machine.plugIn();
  });
};

/** A node that finds such damage may halt, to mend itself. */
const lostFiles = (folder, pattern, choose = (names) => names) => async (machine, { recorder }) => {
  await machine.kill();
  const names = choose(namesIn(machine, folder, pattern));
  remove(machine, names);
  recorder.log.announce('damaged', { node: machine.id, how: 'the loss', names });
  await machine.plugIn();
  return () => machine.start();
};

export const ofOne = {
  'lost ledger': lost('ledger'),
  'lost events': lost('events'),
  'lost ledger and events': lost('ledger', 'events'),
  'old ledger': old('ledger'),
  'old events': old('events'),
  'lost last slot': lostFiles('.', /\.signed$/),
  'lost first events': lostFiles('data/events', /\.events$/, (names) => names.slice(0, 1)),
  'lost last events': lostFiles('data/events', /\.events$/, (names) => names.slice(-1)),
  'lost tables': lostFiles('data/ledger', /\.sst$/),
  'lost logs': lostFiles('data/ledger', /\.log$/),
  'lost CURRENT': lostFiles('data/ledger', /^CURRENT$/),
};
