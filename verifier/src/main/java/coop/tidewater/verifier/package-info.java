/**
 * Gives the verdicts of {@code Ed25519Rule}, many at a time. It only verifies, so nothing here takes constant time.
 *
 * <pre>
 * BatchVerifier         what callers use: the cheapest way for each batch, with the library as a check
 * VectorUnit, SelfTest  whether this process's vectors are right and quick, and their CheckPrices
 * KernelRace            which Arithmetic is the quickest here
 * Equations             one equation for a whole batch, or a sum or one equation in each lane
 * Points, Coefficients  their points and their scalars
 * BucketSum, LaneSums   the sums of points: one of many, or a few in each lane
 * Curve                 one point in each lane
 * Field, Scalars        numbers modulo the prime, on generated kernels; and modulo the group's order
 * </pre>
 *
 * <p>Each signature is weighted with 127 secret bits, which bounds the chance that a forgery passes. The library confirms every
 * rejection and one acceptance in 256, and takes over after a single disagreement.
 */
package coop.tidewater.verifier;
