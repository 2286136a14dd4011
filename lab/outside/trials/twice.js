// Every disk is replaced in turn twice, each as soon as /ready says 200 for the last. It notes what each return took. Use it with `recall` and an odd seed.
// No archive runs until the end, and the nodes alone must by then give all of the past. twice-with-a-vote and twice-with-archives vary it.
import { rmSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { ofOne } from '../faults/faults.js';
import { now } from '../record/log.js';
import { recall } from './recall.js';

const POLL_MILLIS = 50;
const COSTS = /^commons_.*(peer_received_bytes|piece_bytes_kept|skipped_blocks_fetched|stretches_lined)/;

export async function replaceEveryDisk(scene) {
  const { client, log } = scene.recorder;
  for (const machine of scene.machines) {
    const page = (path) => fetch(`http://${client.addresses[machine.id]}${path}`);
    const seconds = {};
    const untilReady = async (since) => {
      for (; !(await page('/ready').then(({ ok }) => ok, () => false)); await sleep(POLL_MILLIS)) {
        const { phase, reason } = await client.status(machine.id);
        if (phase === 'filling in') seconds[/lines/.test(reason) ? 'hasBlocks' : 'answers'] ??= Math.round(now() - since) / 1_000;
      }
      seconds.isBack = Math.round(now() - since) / 1_000;
    };
    log.announce('fault', { fault: 'empty disk', node: machine.id });
    (await ofOne['empty disk'](machine, scene))();
    await scene.recorder.expect('it is back', untilReady(now()));
    const metrics = (await (await page('/metrics')).text()).split('\n').filter((line) => COSTS.test(line));
    log.announce('cameBack', { node: machine.id, height: client.highest.height, position: client.highest.position, seconds, metrics });
  }
}

export async function prepare({ archive }) {
  await archive.kill();
  rmSync(archive.folder, { recursive: true });
}

export async function trouble(scene, midway = () => {}) {
  await sleep(1_000 * scene.seconds);
  await replaceEveryDisk(scene);
  await midway();
  await replaceEveryDisk(scene);
  await recall(scene, false);
  scene.archive.start();
}

export async function afterwards({ federation, archives, recorder: { log } }) {
  for (const { url, folder } of archives) {
    const audit = federation.commons('audit', url, '--dir', join(folder, '..'));
    log.announce('auditedAtLast', await audit.then((said) => ({ said }), ({ stdout, stderr }) => ({ failure: stdout + stderr })));
  }
}

export const checks = { 'P8 the archives pass the audit at last': (history) => history.all('auditedAtLast').filter(({ failure }) => failure) };
