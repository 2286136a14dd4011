// As lying-archive.js, with one lie: its catalogue of lines is well formed, names no volume, and is 7.6 MB long. The honest archive has all that is asked for.
import { join, varint } from '../protocol/encoding.js';
import { give, prepare as prepareLiar } from './lying-archive.js';

export { afterwards, checks, trouble } from './lying-archive.js';

const RETIRED = 2 ** 18;
const VOLUME = join(varint(0), ...Array(4).fill(varint(2 ** 48)));
const CATALOGUE = join(varint(0), varint(RETIRED), Buffer.alloc(RETIRED * VOLUME.length, VOLUME), varint(0));

export const prepare = (scene) => prepareLiar(scene, (url) => (url.endsWith('lines/catalogue') ? { padding: (response) => give(response, CATALOGUE) } : {}));
