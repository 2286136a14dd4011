/** Who an account is, as far as this browser can tell. */
import { accountName, type NameCard } from "../../src/index.ts";
import type { Session } from "../session.ts";

export interface Payee {
  readonly account: bigint;
  readonly coop: bigint;
  /** Only if it holds. */
  readonly card: NameCard | undefined;
  readonly hasFalseName: boolean;
}

export async function payeeOf(
  session: Session,
  account: bigint,
  card = session.contacts.cardOf(account),
): Promise<Payee> {
  const [found, name] = await Promise.all([session.readCard(account), session.contacts.verifiedName(account, card)]);
  return { account, coop: found.card.coop, card: name ? card : undefined, hasFalseName: card !== undefined && !name };
}

export function PayeeName({ payee: { account, coop, card, hasFalseName } }: { payee: Payee }) {
  return (
    <p class="payee" data-testid="payee">
      <strong>{card ? <bdi>{card.name}</bdi> : `Account ${accountName(account)}`}</strong>
      {card ? (
        <small class="good">
          Co-op {String(coop)} vouches for this name of account {accountName(account)}.
        </small>
      ) : (
        <small>Of co-op {String(coop)}. Nobody vouches for a name.</small>
      )}
      {hasFalseName && <small class="bad">The name that came with it does not hold. Make sure of the number.</small>}
    </p>
  );
}

/** The number always stands beside a kept name, since two members may share one. */
export function Who({ session, account }: { session: Session; account: bigint }) {
  const name = session.contacts.cardOf(account)?.name;
  const number = <span class="whole">{name ? `(${accountName(account)})` : accountName(account)}</span>;
  return name ? (
    <>
      <bdi>{name}</bdi> {number}
    </>
  ) : (
    number
  );
}
