// Five seats grow to all the nodes, and shrink to five again, each change as soon as the ledger allows it. Node 0 forges what it serves all along, and the
// other founders leave and switch off at once. No whole copy is kept. At both sizes each honest seat must give all of the past. Use --nodes 9 or 10.
import { setTimeout as sleep } from 'node:timers/promises';
import { seat, unseat } from '../faults/faults.js';
import { allServe } from '../trials.js';
import { awaitRelease } from './no-archive.js';
import { recall } from './recall.js';
import { noteHardship, ofOne } from './worst-third.js';

export { checks, prepare, settings } from './worst-third.js';

export const founders = 5;

export async function trouble(scene) {
  const { machines: [liar, ...honest], federation, recorder, seconds } = scene;
  const { client, log } = recorder;
  const seated = honest.slice(0, founders - 1);
  const turnToTheSeated = () => (client.nodes = seated.map(({ id }) => id));
  const recallAll = async () => {
    await allServe({ recorder, machines: seated });
    const { isReleased, height } = await awaitRelease(scene);
    await recall(scene, isReleased, height);
    await noteHardship(scene, [liar]);
  };
  turnToTheSeated();
  log.announce('fault', { fault: 'false answers', node: liar.id });
  await recorder.expect('the fault takes hold', ofOne['false answers'](liar, scene));
  await sleep(1_000 * seconds);
  for (const newcomer of honest.slice(founders - 1)) {
    log.announce('fault', { fault: 'join', node: newcomer.id });
    await recorder.expect('it is admitted', seat(newcomer.id, federation.candidate(newcomer.id), scene));
    newcomer.start();
    seated.push(newcomer);
  }
  turnToTheSeated();
  await recallAll();
  while (seated.length >= founders) {
    const leaver = seated.shift();
    turnToTheSeated();
    log.announce('fault', { fault: 'leave', node: leaver.id });
    await recorder.expect('it is removed', unseat(leaver.id, scene));
    await leaver.kill();
  }
  await recallAll();
}
