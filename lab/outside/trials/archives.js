// Three archives of three co-ops, of which two are required. Beside the bouts, one at a time hangs, is stopped, has files damaged or loses its whole folder.
// At the end each must have attested to all, and pass `commons audit`.
import { readFileSync, readdirSync, rmSync, statSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { Archive } from '../faults/archive.js';
import { deck } from '../faults/schedule.js';
import { changes, keyPair, operations } from '../protocol/actions.js';
import { comesTrue } from '../trials.js';

const HOLD_MILLIS = 15_000;
const CATCHING_UP_MILLIS = 120_000;

/** `stores` has, by seat, the further words and environment of an archive that keeps no folder. */
export async function prepare({ federation, recorder: { council, courier, log }, archives, spareAddress }, stores = {}) {
  for (const seat of [1, 2]) {
    const [stewardKeys, keys] = [keyPair(), keyPair()];
    const steward = { account: await council.appointSteward(stewardKeys, seat), keys: stewardKeys, nextNumber: 0 };
    const { created } = await courier.perform(steward, operations.enrol(keys));
    archives.push(new Archive(federation, spareAddress(seat), log, `archivist${seat}`));
    Object.assign(archives.at(-1).further, stores[seat]);
    await archives.at(-1).list({ account: created - 1, keys }, council);
  }
  await council.decide(() => changes.requireArchives(2));
}

function damage(archive, random, log, spoil) {
  const files = readdirSync(archive.folder, { recursive: true }).filter((name) => statSync(join(archive.folder, name)).isFile()).sort();
  for (const name of files.filter(() => random.chance(0.05))) {
    log.add('archiveDamaged', { folder: archive.folder, name });
    spoil(join(archive.folder, name));
  }
}

export async function beside({ recorder: { log }, archives, random }, isOver) {
  const faults = {
    hangs: (archive) => (archive.pause(), sleep(HOLD_MILLIS).then(() => archive.resume())),
    'is stopped': (archive) => archive.kill().then(() => sleep(HOLD_MILLIS)),
    'loses files': (archive) => archive.kill().then(() => damage(archive, random, log, (path) => rmSync(path))),
    'has bits flipped': (archive) => archive.kill().then(() => damage(archive, random, log, (path, bytes = readFileSync(path)) => {
      bytes[random.below(bytes.length)] ^= 4;
      writeFileSync(path, bytes);
    })),
    'loses its folder': (archive) => archive.kill().then(() => rmSync(archive.folder, { recursive: true })),
  };
  // Always the same one, so that the other two hold all that is released.
  const archive = archives.at(-1);
  for (const fault of deck(Object.keys(faults), random)) {
    for (let waited = 0; waited < 2 * HOLD_MILLIS; waited += 500) if (await sleep(500).then(isOver)) return;
    log.announce('fault', { fault: `an archive ${fault}` });
    await faults[fault](archive);
    archive.start();
  }
}

export async function afterwards({ federation, recorder: { client, courier, crowd, log }, archives }) {
  const { height } = client.highest;
  const lagging = async () => (await courier.read('governance')).archives.listed.filter(({ attested }) => attested.height < height);
  await comesTrue(CATCHING_UP_MILLIS, async () => (await Promise.all([crowd.probe(), crowd.probe()])) && (await lagging()).length === 0);
  log.announce('archivesAwaited', { height, lagging: await lagging() });
  for (const { folder } of archives) {
    const audit = () => federation.commons('audit', folder, '--dir', join(folder, '..')).then((said) => ({ said }), ({ stdout, stderr }) => ({ failure: stdout + stderr }));
    let result = await audit();
    // It may not have come to the damage yet.
    for (const due = Date.now() + CATCHING_UP_MILLIS; result.failure && Date.now() < due; result = await audit()) await sleep(10_000);
    log.announce('audited', { folder, ...result });
  }
}

export const checks = {
  'P8 every archive catches up': (history) => history.all('archivesAwaited').filter(({ lagging }) => lagging.length > 0),
  'P8 every archive passes the audit': (history) => history.all('audited').filter(({ failure }) => failure),
};
