/** Divides a total by weights, such as a dividend by hours. Java's `WeightedShares` is its twin. */

/**
 * Each share is rounded down, and the rest goes one at a time to the largest remainders, the earlier of equal ones first. So they add up to
 * the total, each is within one of its exact share, and officers who have the same list get the same rows.
 */
export function sharesOf(total: bigint, weights: readonly bigint[]): bigint[] {
  const sum = weights.reduce((all, weight) => all + weight, 0n);
  if (total <= 0n) throw new RangeError("the total to share must be above zero");
  if (sum === 0n || weights.some((weight) => weight < 0n))
    throw new RangeError("no weight may be negative, and one must be above zero");
  const exact = weights.map((weight) => ({ share: (total * weight) / sum, remainder: (total * weight) % sum }));
  const rest = exact.reduce((left, { share }) => left - share, total);
  const neediest = exact.toSorted((one, other) => Number(other.remainder - one.remainder));
  for (const each of neediest.slice(0, Number(rest))) each.share++;
  return exact.map(({ share }) => share);
}
