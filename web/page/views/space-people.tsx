/** Who is in a space: the member's own standing, and what moderators can do about others. */
import { signal } from "@preact/signals";
import { accountName, parseAccountName, queries, type Range, type Role, type Space, sorts } from "../../src/index.ts";
import { handOverToMembers } from "../closed-spaces.ts";
import { ConfirmedForm, type Question } from "../confirmation.tsx";
import { Card, Choice, Field, type Fields, Folded, Form } from "../parts.tsx";
import type { Session } from "../session.ts";
import { complaint, counted } from "../words.ts";
import { AccountRoll, OpenRoll, partOf } from "./account-roll.tsx";
import { AcceptLoss, type Loss } from "./change.tsx";

interface Props {
  readonly session: Session;
  readonly number: bigint;
  readonly space: Space;
}

export const reviewBan = ({ outbox }: Session, space: bigint, member: bigint): Question => ({
  title: `Ban ${accountName(member)} from this space?`,
  says: ["They are out at once, and cannot come back until a moderator lifts the ban."],
  button: "Ban them",
  act: () => outbox.send({ kind: "expel", space, member, bans: true }),
});

export async function listingOf({ connection }: Session, space: bigint, member: bigint) {
  if (!connection.isInVersion1) return (await connection.read(queries.entry(sorts.listings, space, member))).value;
  return (await connection.read(queries.space(space))).value?.version1Listings.find(
    ({ account }) => account === member,
  );
}

/** The ledger has two lists of those, and this gives both as far as both have been read. */
async function bansAndInvitations(
  session: Session,
  space: bigint,
  from: bigint,
): Promise<Range<bigint, { isBan: boolean }>> {
  const [listings, invited] = await Promise.all([
    partOf(session, sorts.listings, space, from),
    session.connection.version >= 4n ? partOf(session, sorts.invited, space, from) : undefined,
  ]);
  const [next] = [listings?.next, invited?.next]
    .filter((key) => key !== undefined)
    .sort((one, other) => Number(one - other));
  const all = [
    ...(listings?.entries ?? []),
    ...(invited?.entries ?? []).map(({ key }) => ({ key, value: { isBan: false } })),
  ];
  return {
    entries: all
      .filter(({ key }) => next === undefined || key < next)
      .sort((one, other) => Number(one.key - other.key)),
    next,
  };
}

function reviewLeaving({ session, number, space }: Props, role: Role | undefined): Question {
  const loss = signal<Loss>("unasked");
  return {
    title: role === "invited" ? "Decline the invitation?" : "Leave this space?",
    says: [
      `It takes effect at once. ${space.open ? "You can join again, as a member." : "To come back you need a new invitation."}`,
      role === "admin" && space.admins === 1n && "You are its last admin. Only a moderator could take over after you.",
      role !== "invited" &&
        space.secrecy !== undefined &&
        space.members === 1n &&
        "You are its last member, so all its posts are then lost for good.",
      <AcceptLoss key="loss" loss={loss} words="Leave even if the others then cannot open all posts" />,
    ],
    button: role === "invited" ? "Yes, decline" : "Yes, leave",
    async act() {
      try {
        if (space.secrecy) await handOverToMembers(session, number);
      } catch (error) {
        if (loss.value !== "accepted") {
          loss.value = "refused";
          throw new Error(
            `You have not left, since posts that only you open might be lost to the others. ${complaint(error)} Try again later.`,
          );
        }
      }
      await session.outbox.send({ kind: "leave", space: number }, undefined, { mayLeaveBehind: true });
    },
  };
}

/** `isBanned` is undefined if no node shows this member the space's list, which may then hold an invitation too. */
export function Standing({
  session,
  number,
  space,
  role,
  isBanned,
}: Props & { role: Role | undefined; isBanned: boolean | undefined }) {
  const { outbox } = session;
  const tag = (_: bigint, held: Role) => <span class="tag">{held}</span>;
  const mayJoin = role === "invited" || (!role && space.open && !isBanned);
  const join = <Form button="Join" onSubmit={() => outbox.send({ kind: "join", space: number })} />;
  const leave = () => reviewLeaving({ session, number, space }, role);
  return (
    <Card title={`Space ${number}`}>
      <p>
        {counted(space.members, "member")}. {space.open ? "Anyone may join." : "Joining is by invitation."}
      </p>
      {space.secrecy && (
        <p>
          It is closed: its posts are encrypted. Newcomers {space.secrecy.showsPast ? "can" : "cannot"} read what was
          posted before they joined.
        </p>
      )}
      {!space.open && !space.secrecy && (
        <p class="notice">
          It is not encrypted: operators can read its posts. For private matters, start a closed space.
        </p>
      )}
      {isBanned && <p class="bad">You are banned from this space.</p>}
      {role && (
        <p>
          Your role:{" "}
          <span class="tag" data-testid="role">
            {role}
          </span>
        </p>
      )}
      <div class="row">
        {mayJoin && join}
        {role && <ConfirmedForm button={role === "invited" ? "Decline" : "Leave"} quiet review={leave} />}
      </div>
      {!role && !space.open && isBanned === undefined && <Folded summary="I have a new invitation">{join}</Folded>}
      {role && role !== "invited" && (
        <>
          <AccountRoll session={session} title="Its members" sort={sorts.members} owner={number} detail={tag} />
          <AccountRoll session={session} title="Its moderators" sort={sorts.moderators} owner={number} detail={tag} />
        </>
      )}
    </Card>
  );
}

export function Roles({ session, number: space, isAdmin }: Props & { isAdmin: boolean }) {
  const { outbox } = session;
  const strike = (member: bigint, keepsBan = session.connection.version >= 3n) =>
    outbox.send({ kind: "expel", space, member, bans: false, keepsBan });
  // Before version 3, removing somebody and lifting their ban are one operation.
  const requireUnbanned = async (member: bigint) => {
    if ((await listingOf(session, space, member))?.isBan) {
      throw new RangeError(`${accountName(member)} is out already, and stays banned. To let them back, press Lift.`);
    }
  };
  const remove = async (field: Fields): Promise<Question> => {
    const member = parseAccountName(field("member"));
    await requireUnbanned(member);
    if (field("bans") === "No") return reviewBan(session, space, member);
    return {
      title: `Remove ${accountName(member)} from this space?`,
      says: ["They are out at once, and lose their role. They are not banned."],
      button: "Remove them",
      act: () => requireUnbanned(member).then(() => strike(member)),
    };
  };
  const unlist = (member: bigint, isBan: boolean) => ({
    title: `${isBan ? "Lift the ban" : "Withdraw the invitation"} of ${accountName(member)}?`,
    says: ["It takes effect at once."],
    button: isBan ? "Lift it" : "Withdraw it",
    act: () => (isBan ? strike(member, false) : requireUnbanned(member).then(() => strike(member))),
  });
  const invite = (field: Fields) => outbox.send({ kind: "invite", space, member: parseAccountName(field("member")) });
  const setRole = (field: Fields) => {
    const [member, role] = [parseAccountName(field("member")), field("role") as Role];
    return {
      title: `Give ${accountName(member)} the role of ${role}?`,
      says: ["It takes effect at once.", role === "admin" && "Nobody can remove an admin from the space."],
      button: "Yes, set it",
      act: () => outbox.send({ kind: "setRole", space, member, role }),
    };
  };
  return (
    <Card title="People">
      <details>
        <summary>Invitations, bans and roles</summary>
        <Form button="Invite" quiet onSubmit={invite}>
          <Field
            label="Account to invite"
            name="member"
            hint="Send them this page's address too. Only your own co-op's members see an invitation by themselves."
          />
        </Form>
        <ConfirmedForm button="Remove" quiet review={remove}>
          <Field label="Account to remove" name="member" />
          <Choice label="May they come back" name="bans" options={["Yes", "No"]} />
        </ConfirmedForm>
        {isAdmin && (
          <ConfirmedForm button="Set role" quiet review={setRole}>
            <Field label="Member's account" name="member" />
            <Choice label="New role" name="role" options={["member", "moderator", "admin"]} />
          </ConfirmedForm>
        )}
        {!session.connection.isInVersion1 && (
          <OpenRoll
            session={session}
            title="Bans and invitations"
            read={(from) => bansAndInvitations(session, space, from)}
            detail={(account, { isBan }) => (
              <>
                {` is ${isBan ? "banned" : "invited"}`}
                <ConfirmedForm button={isBan ? "Lift" : "Withdraw"} quiet review={() => unlist(account, isBan)} />
              </>
            )}
          />
        )}
        {session.connection.version < 4n && (
          <p class="notice">Until this network has been upgraded, invitations within a co-op are not listed.</p>
        )}
      </details>
    </Card>
  );
}
