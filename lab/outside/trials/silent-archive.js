// Promise 51. Once the archive has attested, it hangs. Receipts must go on, also while a node loses its disk and comes back, and every node must
// log that the archive fails. It is then killed and started again, and every node must log that it passes. In the control it is stopped instead of hanging.
import { readFile } from 'node:fs/promises';
import { ofOne } from '../faults/faults.js';
import { allServe, comesTrue } from '../trials.js';

/** Nodes check every 30 s and wait 10 s for an answer. It takes two failures. */
const NOTICED_WITHIN_MILLIS = 100_000;

export async function trouble(scene) {
  const { federation, machines, archive, recorder, random, isControl } = scene;
  const { courier, crowd, log } = recorder;
  const awaitInEveryLog = async (words) => {
    const has = async ({ id }) => (await readFile(federation.path(`node${id}.log`), 'utf8')).includes(`the archive at ${archive.url} ${words}`);
    const isNoticed = await comesTrue(NOTICED_WITHIN_MILLIS, async () => !(await Promise.all(machines.map(has))).includes(false));
    log.announce('archiveWatched', { words, isNoticed });
    await recorder.expect('a receipt comes meanwhile', crowd.probe());
  };
  await comesTrue(NOTICED_WITHIN_MILLIS, async () => (await courier.read('governance')).archives.listed[0].attested.height > 0);
  log.announce('fault', { fault: isControl ? 'stop the archive' : 'pause the archive' });
  await (isControl ? archive.kill() : archive.pause());
  const victim = random.pick(machines);
  log.announce('fault', { fault: 'empty disk', node: victim.id });
  (await ofOne['empty disk'](victim, scene))();
  await allServe(scene);
  await awaitInEveryLog('does not give');
  await archive.kill().then(() => archive.start());
  await awaitInEveryLog('passes its check again');
}

export const checks = { 'P8 a failing archive is noticed': (history) => history.all('archiveWatched').filter(({ isNoticed }) => !isNoticed) };
