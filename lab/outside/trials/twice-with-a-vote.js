// As `twice`, with a vote to release between the rounds. Nobody asks any more for what that gave up.
import { changes } from '../protocol/actions.js';
import * as twice from './twice.js';

export { afterwards, checks, prepare } from './twice.js';

export function trouble(scene) {
  const { client, council, courier, log } = scene.recorder;
  return twice.trouble(scene, async () => {
    await council.decide(() => changes.releaseHistory());
    const { waived } = (await courier.read('governance')).archives;
    const { position } = await client.blocks(0, waived.height);
    courier.givenUp = log.announce('voted', { ...waived, position });
  });
}
