// As the trial `upgrade`, but from a real older release to this one. FOUNDED_BY names the older one's checkout.
import { renameSync } from 'node:fs';
import { REPOSITORY } from '../faults/federation.js';
import { trouble as upgrade } from './upgrade.js';

export { checks } from './upgrade.js';

/** Processes that run keep the old files. */
export async function installThis(federation) {
  await federation.copyProgram(REPOSITORY, 'next-program');
  renameSync(federation.path('program'), federation.path('old-program'));
  renameSync(federation.path('next-program'), federation.path('program'));
  return Number((await federation.commons('--version')).match(/(\d+)\s*$/)[1]);
}

export function trouble(scene) {
  scene.recorder.log.announce('older release', {});
  return upgrade(scene, installThis);
}
