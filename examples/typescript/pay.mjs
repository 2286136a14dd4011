// Invites a member, who joins and asks for 25 credits; Alice checks the name and pays. Arguments: FOLDER NETWORK-ID NODE
import { readFileSync } from "node:fs";
import { acceptInvitation, Client, inviteMember, isNameOf, Member, parseKeyFile, queries, SigningKey } from "commons-ledger";

const [folder, network, node] = process.argv.slice(2);
const client = new Client({ network, nodes: [node] });

function member(name) {
  const { key, account } = parseKeyFile(readFileSync(`${folder}/keys/${name}.key`, "utf8"));
  return new Member(client, account, key);
}

const invitation = await inviteMember(member("steward"), "Dana Okafor", [node]);
await acceptInvitation(client, invitation, SigningKey.generate());

const { account, card } = invitation;
if (!(await isNameOf(client, account, card))) throw new Error("that name does not hold");
const { receipt } = await member("alice").act({ kind: "transfer", recipient: account, amount: 25n, reference: "Welcome" });
const { value } = await client.read(queries.account(account));
console.log(`${receipt.inclusion.outcome.verdict}: ${card.name} has ${value.balance} credits`);
