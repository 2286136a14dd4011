// The archive moves to a bucket. That is a small server here, which keeps the objects in the archive's folder and checks no signature. While the faults last
// it fails one request in ten: before doing it, or after. Use it with `posts` and `recall`. In the control it never fails.
import { mkdirSync, readFileSync, renameSync, rmSync, statSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { dirname, join } from 'node:path';
import { buffer } from 'node:stream/consumers';
import { Random } from '../random.js';

export { afterwards, checks } from './archives.js';

const FAILING_SHARE = 0.1;

let isFailing = false;

/** Over plain HTTP a body comes in signed chunks. */
function unchunked(body) {
  const chunks = [];
  for (let offset = 0, length; (length = parseInt(body.toString('latin1', offset, offset + 16), 16)) > 0; offset += length + 2) {
    offset = body.indexOf('\r\n', offset) + 2;
    chunks.push(body.subarray(offset, offset + length));
  }
  return Buffer.concat(chunks);
}

const error = (status, code) => ({ status, body: Buffer.from(`<Error><Code>${code}</Code></Error>`) });

function perform({ method, headers }, body, path, draft) {
  const size = statSync(path, { throwIfNoEntry: false })?.size;
  if (method === 'PUT') {
    mkdirSync(dirname(path), { recursive: true });
    writeFileSync(draft, headers['x-amz-decoded-content-length'] ? unchunked(body) : body);
    renameSync(draft, path);
    return { status: 200 };
  }
  if (method === 'DELETE') return rmSync(path, { force: true }) ?? { status: 204 };
  if (size === undefined) return error(404, 'NoSuchKey');
  if (method === 'HEAD') return { status: 200, length: size };
  const [first, last] = headers.range.match(/\d+/g).map(Number);
  return first >= size ? error(416, 'InvalidRange') : { status: 206, body: readFileSync(path).subarray(first, last + 1) };
}

export async function prepare({ federation, archive, spareAddress, seed, isControl }) {
  const random = new Random(seed, 'bucket');
  createServer(async (request, response) => {
    const body = await buffer(request).catch(() => null);
    const failure = isFailing && random.chance(FAILING_SHARE) && random.pick(['before', 'after']);
    if (!body) return;
    const path = join(archive.folder, request.url.replace('/bucket/commons/', ''));
    const answer = failure === 'before' ? error(500, 'InternalError') : perform(request, body, path, federation.path('draft'));
    if (failure === 'after') return response.destroy();
    response.writeHead(answer.status, { 'Content-Length': answer.length ?? answer.body?.length ?? 0 }).end(answer.body);
  }).listen(spareAddress(0).split(':')[1], '127.0.0.1');
  await archive.kill();
  rmSync(archive.folder, { recursive: true });
  mkdirSync(archive.folder);
  archive.further = { words: ['--to', 's3://bucket/commons', '--s3-endpoint', `http://${spareAddress(0)}`], env: { AWS_ACCESS_KEY_ID: 'trial', AWS_SECRET_ACCESS_KEY: 'trial' } };
  archive.start();
  isFailing = !isControl;
}

export async function beside(_, isOver) {
  while (!isOver()) await new Promise((resolve) => setTimeout(resolve, 250));
  isFailing = false;
}
