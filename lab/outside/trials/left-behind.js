// The network moves to a later version while one node runs the old release. It must halt and say what to install, refuse to start again on that release,
// halt again if it is given an empty disk, and serve once it has the new one. In the control it is upgraded with the others.
import { execFile } from 'node:child_process';
import { cpSync } from 'node:fs';
import { promisify } from 'node:util';
import { checks as usual } from '../check/checks.js';
import { join, octet, varint } from '../protocol/encoding.js';
import { allServe, comesTrue } from '../trials.js';
import { installLater } from './upgrade.js';

const ADVICE = /Install a release/;
const HALTING_MILLIS = 30_000;

export async function trouble(scene) {
  const { machines, archive, federation, recorder, random, isControl } = scene;
  const { client, log } = recorder;
  cpSync(federation.path('program'), federation.path('old-program'), { recursive: true });
  const version = await installLater(federation);
  const [laggard, ...others] = random.shuffled(machines);
  await archive.kill().then(() => archive.start());
  for (const machine of isControl ? machines : others) await machine.restartWith([]).then(() => allServe(scene));
  log.announce('leftBehind', { node: laggard.id });
  await recorder.expect('the version is voted in', recorder.council.decide(() => join(octet(30), varint(version), varint(0))));
  if (isControl) return;
  const hasHalted = async () => client.status(laggard.id).then(({ phase, reason }) => phase === 'halted' && ADVICE.test(reason));
  const startOld = () => promisify(execFile)(federation.path('old-program/commons'), ['node', laggard.path('relayed.conf')], { timeout: HALTING_MILLIS, killSignal: 'SIGKILL' }).catch((failure) => failure);
  log.announce('advised', { when: 'running', isAdvised: await comesTrue(HALTING_MILLIS, hasHalted) });
  await recorder.expect('the others give a receipt meanwhile', recorder.crowd.probe());
  await laggard.kill();
  log.announce('advised', { when: 'starting again', isAdvised: ADVICE.test((await startOld()).stderr) });
  await laggard.plugIn().then(() => laggard.start());
  await allServe(scene);

  await laggard.kill().then(() => laggard.wipe());
  log.announce('advised', { when: 'on an empty disk', isAdvised: ADVICE.test((await startOld()).stderr) });
  await laggard.plugIn().then(() => laggard.start());
  await allServe(scene);
}

export const checks = {
  'P6 a node that is left behind says what to install': (history) => history.all('advised').filter(({ isAdvised }) => !isAdvised),

  *'P6 a fault costs only time'(history) {
    const isExcused = ({ node, reason, line }) => history.all('leftBehind').some((left) => left.node === node) && ADVICE.test(reason ?? line);
    for (const breach of usual['P6 a fault costs only time'](history)) if (!isExcused(breach)) yield breach;
  },
};
