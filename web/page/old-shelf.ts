import type { Connection } from "./connection.ts";

/**
 * An earlier page kept all of a member's facts side by side. This moves them under the key and the account, so that no
 * waiting action is forgotten, and then made again. The old ones go last, so it can be cut short and repeated.
 */
export async function moveOldShelf(connection: Connection): Promise<void> {
  const old = connection.shelf.within("member");
  const [key, account, wanted] = ["public-key", "account", "wanted"].map((name) => old.get(name));
  if (!key || !(account ?? wanted)) return;
  const [ofKey, ofAccount] = [old.within(key), old.within(`${key}/${account}`)];
  if (wanted) ofKey.set("wanted", wanted);
  for (const [name, value] of old.within("contacts").entries()) ofKey.set(`contacts/${name}`, value);
  for (const [name, value] of old.within("wards").entries()) ofAccount.set(`wards/${name}`, value);
  await Promise.all([
    ...old
      .within("outbox")
      .entries()
      .map(([id, action]) => ofAccount.keep(`outbox/${id}`, action)),
    account && ofKey.keep("account", account),
    old.keepFirst("public-key", key),
    connection.remember(),
  ]);
  for (const name of ["account", "wanted", "looked-until", "last-known"]) old.remove(name);
  for (const name of ["contacts", "wards", "outbox", "statement"]) await old.within(name).clear();
}
