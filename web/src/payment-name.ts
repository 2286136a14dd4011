/** When two spellings name the same run, request or mandate (PROTOCOL.md, "Names"). */

const CASED =
  /(?:[\0-\u02ff]|[\u0300-\u0377]|[\u0386\u0388-\u038a\u038c\u038e-\u03a1\u03a3-\u052f\u0531-\u0556\u0561-\u0587\u10d0-\u10fa\u1c90-\u1cba\u1e00-\u1eff\uff01-\uff5e])/gu;
const SPACES = /[\p{Cc} \u00a0\u00ad\u2000-\u200f\u2028-\u202f\u205f\u2060\u3000\ufeff]+/gu;

/** The name without its capitals and its spaces, but for one between two digits. */
export const foldName = (name: string) =>
  name
    .replace(CASED, small)
    .replace(SPACES, " ")
    .replace(/(?<![0-9]) | (?![0-9])/g, "")
    .replace(/i\u0307+/g, "i");

export const isSameName = (one: string, other: string) => foldName(one) === foldName(other);

/** A run that is called so has its payer's word that the statement was searched for what older versions lost. */
export const isChecked = (name: string) => foldName(name).endsWith("(checked)");

/** By way of capitals, so that ß is ss. */
const small = (letter: string) => letter.normalize("NFKD").toLowerCase().toUpperCase().toLowerCase();
