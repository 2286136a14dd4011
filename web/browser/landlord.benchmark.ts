/** How long claims and departures take, through each interface, in co-ops of three sizes. Every tenth rent bounces. */
import { join } from "node:path";
import { expect, test } from "@playwright/test";
import { FolderStore } from "../src/folder-store.ts";
import { changeClaim, collectionOfDue, Dues, exportAccount, localMonthOf, Outbox, signAction } from "../src/index.ts";
import { found, timer } from "./large-coop.ts";
import { Network } from "./network.ts";
import { Person, PHONE } from "./person.ts";

const FIRST_TENANT = 4n;
const MOST_TENANTS = 5_000;
const GRANTS_AT_ONCE = 250;

async function grant(network: Network, name: string, tenants: number): Promise<void> {
  const { client, key } = network.member("alice");
  const mandate = {
    kind: "monthly",
    key: key.publicKey,
    name,
    recipient: 1n,
    amount: 1n,
    nextMonth: localMonthOf(BigInt(Date.now())),
  } as const;
  const queue = Array.from({ length: tenants }, (_, index) => FIRST_TENANT + BigInt(index)).values();
  const lane = async () => {
    for (const account of queue) {
      const operation = { kind: "vote", account, motion: { kind: "grant", mandate } } as const;
      await client.submit(
        await signAction(client.verifier.network, key, {
          signer: account,
          number: BigInt(Date.now()),
          expiry: 0n,
          operation,
        }),
      );
    }
  };
  await Promise.all(Array.from({ length: GRANTS_AT_ONCE }, lane));
  await network.settle();
}

for (const members of [10, 10_000, 300_000]) {
  test(`a co-op of ${members} members`, async ({ browser }) => {
    test.setTimeout(900_000);
    const [network, tenants] = [new Network(undefined, true), Math.min(members, MOST_TENANTS)];
    const time = timer(members);
    const command = (line: string) => time(`commons ${line}`, () => network.commons(...line.split(" ")));
    try {
      await found(network, members);
      const bob = network.member("bob");
      const paid = tenants - Math.floor(tenants / 10);

      await grant(network, "Rent", tenants);
      const said = await time("commons mandate collect", () =>
        network.commons("mandate", "collect", "--new", "--as", "bob").catch(({ stdout }) => stdout),
      );
      expect(said).toContain(`${paid.toLocaleString("en")} of ${tenants.toLocaleString("en")} payments are made`);

      await grant(network, "Gas", tenants);
      await command("balance bob");
      await command("claim arrears bob");
      const headers = {
        authorization: `Bearer ${(await network.commons("pass", String(network.urls[0]), "--as", "bob")).trim()}`,
      };
      const listed = await time("HTTP, the claims", async () =>
        (await fetch(`${network.urls[0]}/v1/accounts/1/claims`, { headers })).json(),
      );
      expect(listed.value.entries).toHaveLength(tenants - paid);
      const dues = await time("the library, what is owed", () => new Dues(bob.client, bob.account).owedTo());
      const outbox = new Outbox(bob, new FolderStore(join(network.folder, "till")));
      await time("the library, collecting", () => outbox.collect(dues.flatMap((due) => collectionOfDue(due) ?? [])));
      await time("the library, an invoice", () =>
        outbox.act(changeClaim(1n, "bill", { party: 0n, name: "No.1", amount: 5n })),
      );
      await time("the library, an export", () => exportAccount(bob.client, bob.account));

      await grant(network, "Heat", tenants);
      const phone = await Person.arrive(browser, network, { key: "bob", ...PHONE });
      await time("the page, the arrears", () => phone.page.getByRole("list", { name: "Owed to you" }).waitFor());
      await time("the page, the review", () =>
        phone.press("Collect all that is due").then(() => phone.dialog.waitFor()),
      );
      await time("the page, collecting", () =>
        phone.confirm().then(() => phone.dialog.getByRole("alert").waitFor({ timeout: 300_000 })),
      );
      await expect(phone.balance).toHaveText(`${(1_000 + 3 * paid).toLocaleString("en")} credits`);
      await phone.page.context().close();

      await command("claim invoice alice No.2 5 --as bob");
      await command("claim accept bob No.2 5 --as alice");
      await command("claim pay bob No.2 3 --as alice");
      await command("claim forgive alice No.2 --as bob");
      await command("claim refund alice No.2 1 --as bob");
      await command(`member export bob ${network.folder}/bob.zip`);
      await network.commons("member", "close", "--as", "carol");
      await command("member close --now --as carol");
      await network.commons("member", "move", "0", "--as", "carol");
      await command("member admit carol --as steward");
    } finally {
      await network.stop();
    }
  });
}
