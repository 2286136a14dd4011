// docs/PROTOCOL.md, section 1. Hashes and keys are read as hexadecimal, so that they compare by value.
import { createHash } from 'node:crypto';

export const join = (...parts) => Buffer.concat(parts);
export const octet = (value) => Buffer.of(value);
export const fromHex = (hex) => Buffer.from(hex, 'hex');
export const bytes = (value) => join(varint(value.length), value);
export const text = (value) => bytes(Buffer.from(value));
export const sha256 = (...parts) => createHash('sha256').update(join(...parts)).digest('hex');

export function varint(value) {
  const digits = [];
  for (; value >= 128; value = Math.floor(value / 128)) digits.push((value % 128) + 128);
  return Buffer.of(...digits, value);
}

export function demand(condition, otherwise) {
  if (!condition) throw new Error(otherwise);
}

export class Reader {
  #buffer;
  #offset = 0;

  constructor(buffer) {
    this.#buffer = buffer;
  }

  /** Decodes all of the buffer as one value. */
  static whole(buffer, shape) {
    const reader = new Reader(buffer);
    const value = shape(reader);
    demand(reader.isDone, 'bytes are left over');
    return value;
  }

  get isDone() {
    return this.#offset === this.#buffer.length;
  }

  take(length) {
    demand(this.#offset + length <= this.#buffer.length, 'the bytes ran out');
    return this.#buffer.subarray(this.#offset, (this.#offset += length));
  }

  octet() {
    demand(!this.isDone, 'the bytes ran out');
    return this.#buffer[this.#offset++];
  }

  flag() {
    const value = this.octet();
    demand(value <= 1, 'a flag is neither 0 nor 1');
    return value === 1;
  }

  /** Only up to 2^53, which nothing that these clients do comes near. */
  varint() {
    for (let value = 0, weight = 1; ; weight *= 128) {
      const digit = this.octet();
      value += (digit % 128) * weight;
      demand(Number.isSafeInteger(value) && (digit > 0 || weight === 1), 'a varint is too large, or padded');
      if (digit < 128) return value;
    }
  }

  hex(length = 32) {
    return this.take(length).toString('hex');
  }

  bytes() {
    return this.take(this.varint());
  }

  text() {
    return this.bytes().toString();
  }

  list(shape) {
    const values = [];
    for (let left = this.varint(); left > 0; left--) values.push(shape(this));
    return values;
  }

  optional(shape) {
    return this.flag() ? shape(this) : null;
  }

  /** A value with the bytes that it was read from, for what is hashed. */
  withBytes(shape) {
    const start = this.#offset;
    return { ...shape(this), encoded: this.#buffer.subarray(start, this.#offset) };
  }
}
