/** A sealed reference in the clear. With the payment's receipt or line, it proves to anybody what the reference was. */
import { hash } from "./crypto.ts";
import { type Decoded, equal, fixed, fromHex, record, text, where } from "./wire.ts";

export const MAX_REFERENCE_BYTES = 64;
const COMMITMENT_BYTES = 20;
const SALT_BYTES = 16;
export const MAX_OPENING_BYTES = SALT_BYTES + 1 + MAX_REFERENCE_BYTES;

export const ReferenceText = where(
  text,
  (words) => new TextEncoder().encode(words).length <= MAX_REFERENCE_BYTES,
  `a reference may take at most ${MAX_REFERENCE_BYTES} bytes`,
);

export const Commitment = fixed(COMMITMENT_BYTES);

export const Opening = record({ salt: fixed(SALT_BYTES), text: ReferenceText });
export type Opening = Decoded<typeof Opening>;

export const newOpening = (text: string): Opening => ({
  salt: crypto.getRandomValues(new Uint8Array(SALT_BYTES)),
  text,
});

export const commitmentOf = (opening: Opening) =>
  hash(text.encode("commons/reference/1"), Opening.encode(opening)).slice(0, COMMITMENT_BYTES);

export const opens = (opening: Opening, sealed: { readonly commitment: Uint8Array }) =>
  equal(commitmentOf(opening), sealed.commitment);

/** What a line has in the place of a sealed reference. Anybody can write the like as a plain one, which then does not open. */
export function sealedReferenceIn(reference: string): { post: bigint; commitment: Uint8Array } | undefined {
  const [, post, commitment] = /^sealed:(\d{1,18}):([0-9a-f]{40})$/.exec(reference) ?? [];
  return post && commitment ? { post: BigInt(post), commitment: fromHex(commitment) } : undefined;
}
