/** The QR library is a fifth of the page. It is bundled by itself, and lies there as text until it is first needed. */

import { encodeQR } from "qr";
import { decodeQR } from "qr/decode.js";

export const qr = { decodeQR, encodeQR };
Object.assign(globalThis, { qr });
