/** A weight as people write it, such as 25%, 7:30 or 62 m2, like the command's `Measure`. */
const TIME = /^(\d{1,6}):([0-5]\d)(?::00)?(?: ?h)?$/;
/** No number begins with a mark right after a letter: Rs.500 is seldom half a rupee. */
const LABELLED =
  /^([\p{L}\p{Sc}%]{1,4}(?:\. )?)? *((?:\d|(?<!\p{L})[.,]).{0,80}?)(?<=\d) *([\p{L}\p{Sc}%][\p{L}\p{Sc} ./]{0,15}(?:(?<=m|ft)[23\u00b2\u00b3])?)?$/su;
/** In anything shorter, a capital may change the scale, as from 5m to 5M. */
const WORD = /\p{L}{4,}/gu;

/** A time's number is in minutes. The label is the same for "1 hour" and "2 Hours". */
export function measureOf(written: string): { number: string; label: string } {
  const text = written.replace(/\p{Zs}/gu, " ");
  const [, hours, minutes] = TIME.exec(text) ?? [];
  if (hours) return { number: String(60 * Number(hours) + Number(minutes)), label: "h:mm" };
  const [, before = "", number = written, after = ""] = LABELLED.exec(text) ?? [];
  const label = (before + after).normalize("NFKC").replace(WORD, (word) => word.toLowerCase());
  return { number, label: label.replace(/[ .]|(?<=\p{L}{2})s\.?$/gu, "") };
}

/** A bare number may stand beside a currency. Beside 25%, 5k or cents, it could be on either scale. */
export const areAlike = (label: string, other: string) => label === other || /^(?!\u00a2)\p{Sc}$/u.test(label + other);
