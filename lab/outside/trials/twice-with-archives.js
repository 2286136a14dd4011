// As `twice`, but with three archives, of which two are required and one is in a bucket. Between the rounds the first is destroyed.
// Use a seed with which the nodes prune. It needs Maven, with the S3 server that the tests use in its cache.
import { execFile, spawn } from 'node:child_process';
import { mkdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { comesTrue } from '../trials.js';
import * as three from './archives.js';
import { replaceEveryDisk } from './twice.js';

export { afterwards, checks } from './twice.js';

const POM = fileURLToPath(new URL('../../s3/pom.xml', import.meta.url));
const START_MILLIS = 60_000;

async function startS3(federation, endpoint) {
  const [classPath, settings, buckets] = ['classpath', 'settings', 'buckets'].map((name) => federation.path('s3', name));
  mkdirSync(`${buckets}/ledger`, { recursive: true });
  await promisify(execFile)('mvn', ['-o', '-q', '-f', POM, 'org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath', `-Dmdep.outputFile=${classPath}`]);
  writeFileSync(settings, [
    `s3proxy.endpoint=${endpoint}`, 's3proxy.authorization=aws-v2-or-v4', 's3proxy.identity=archive', 's3proxy.credential=for a test',
    'jclouds.provider=filesystem-nio2', 'jclouds.identity=none', 'jclouds.credential=none', `jclouds.filesystem.basedir=${buckets}`,
  ].join('\n'));
  const [java] = await federation.labCommand('');
  const server = spawn(java, ['-Xmx512m', '-cp', readFileSync(classPath, 'utf8'), 'org.gaul.s3proxy.Main', '--properties', settings], { stdio: 'ignore' });
  process.on('exit', () => server.kill('SIGKILL'));
  if (!(await comesTrue(START_MILLIS, () => fetch(endpoint).catch(() => false)))) throw new Error('the S3 server did not start');
}

export async function prepare(scene) {
  const endpoint = `http://${scene.spareAddress(3)}`;
  await startS3(scene.federation, endpoint);
  const env = { AWS_ACCESS_KEY_ID: 'archive', AWS_SECRET_ACCESS_KEY: 'for a test' };
  await three.prepare(scene, { 2: { words: ['--to', 's3://ledger/commons', '--s3-endpoint', endpoint], env } });
}

export async function trouble(scene) {
  await sleep(1_000 * scene.seconds);
  await replaceEveryDisk(scene);
  scene.recorder.log.announce('fault', { fault: 'an archive is destroyed', ...(await scene.recorder.courier.read('governance')).archives.released });
  const destroyed = scene.archives.shift();
  [scene.recorder.archive] = scene.archives;
  await destroyed.kill();
  rmSync(destroyed.folder, { recursive: true });
  await replaceEveryDisk(scene);
}
