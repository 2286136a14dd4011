// A later release, which is this one but for the newest version that it speaks, is installed node by node under load. Then the operators vote for that version.
// Its first epoch begins while one node is down, and all the others lose power at once. In the control none does.
import { execFile } from 'node:child_process';
import { cpSync, readFileSync, readdirSync, renameSync, writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { join, octet, varint } from '../protocol/encoding.js';
import { allServe } from '../trials.js';

const VERSION = new URL('../../../protocol/src/main/java/coop/tidewater/protocol/Version.java', import.meta.url);

/** Processes that run keep the old file. */
export async function installLater(federation) {
  const [java] = await federation.labCommand('');
  const tool = (name, ...words) => promisify(execFile)(java.replace(/java$/, name), words, { cwd: federation.folder });
  const jar = federation.path('program/dist', readdirSync(federation.path('program/dist')).find((name) => name.startsWith('protocol-')));
  const version = Number(readFileSync(VERSION, 'utf8').match(/return (\d+);/)[1]) + 1;
  writeFileSync(federation.path('Version.java'), readFileSync(VERSION, 'utf8').replace(/return \d+;/, `return ${version};`));
  cpSync(jar, federation.path('later.jar'));
  await tool('javac', '-d', 'classes', 'Version.java');
  await tool('jar', '--update', '--file', 'later.jar', '-C', 'classes', '.');
  renameSync(federation.path('later.jar'), jar);
  return version;
}

export async function trouble(scene, install = installLater) {
  const { machines, archive, federation, recorder, random, seconds, isControl } = scene;
  const version = await install(federation);
  await archive.kill().then(() => archive.start());
  for (const machine of machines) await machine.restartWith([]).then(() => allServe(scene));
  const [absent, ...others] = random.shuffled(machines);
  recorder.log.announce('fault', { fault: 'kill', node: absent.id });
  await absent.kill();
  await recorder.expect('the version is voted in', recorder.council.decide(() => join(octet(30), varint(version), varint(0))));
  if (!isControl) {
    recorder.log.announce('fault', { fault: 'power loss everywhere' });
    await Promise.all(others.map((machine) => machine.losePower().then(() => machine.start())));
  }
  await allServe({ recorder, machines: others });
  await sleep(1_000 * seconds);
  absent.start();
  await allServe(scene);
  recorder.log.announce('upgraded', { version, inForce: recorder.client.trust.rosters.at(-1).version });
}

export const checks = { 'P6 the version that was voted in is in force': (history) => history.all('upgraded').filter(({ version, inForce }) => version !== inForce) };
