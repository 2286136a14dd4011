import { useSignal } from "@preact/signals";
import { findSpaces, queries, type Role, type Space } from "../../src/index.ts";
import { ConfirmedForm } from "../confirmation.tsx";
import { Card, Choice, Field, type Fields, Form, useEvery } from "../parts.tsx";
import type { Session } from "../session.ts";
import { counted } from "../words.ts";

const REFRESH_MILLIS = 10_000;
const OPEN = "Anyone";
const CLOSED = "Only those invited";
const CLOSED_WITH_PAST = "Those invited, who see its past too";

export function Spaces({ session }: { session: Session }) {
  const found = useSignal<{ number: bigint; space: Space }[] | undefined>(undefined);
  const find = async (field: Fields) => {
    const words = field("space");
    if (/^\d{1,18}$/.test(words)) location.hash = `spaces/${words}`;
    else found.value = await findSpaces(session.connection.client, words, session.connection.once);
  };
  const create = (field: Fields) => {
    const [name, isOpen, showsPast] = [field("name"), field("who") === OPEN, field("who") === CLOSED_WITH_PAST];
    return {
      title: `Start the space “${name}”?`,
      says: [
        isOpen
          ? "Anyone may join it, and read it."
          : `Only those invited may join it, and its posts are encrypted for its members. Newcomers ${showsPast ? "can" : "cannot"} read what was posted before they joined.`,
        !isOpen && "Its name is no secret. Operators also see who is in it, and who posts when.",
        "It starts at once, and none of this can be changed.",
      ],
      button: "Yes, start it",
      act: () =>
        session.outbox.send(
          isOpen ? { kind: "createSpace", name, open: true } : { kind: "createClosedSpace", name, showsPast },
        ),
    };
  };
  return (
    <div class="columns">
      <OwnSpaces session={session} />
      <div>
        <Card title="Find a space">
          <Form button="Look" onSubmit={find}>
            <Field label="Its name or number" name="space" />
          </Form>
          <ul class="lines" aria-label="Spaces found">
            {found.value?.map(({ number, space }) => (
              <Line key={String(number)} number={number} space={space} />
            ))}
          </ul>
          {found.value?.length === 0 && <p role="status">None was found.</p>}
        </Card>
        <Card title="Start a space">
          <ConfirmedForm button="Start it" review={create}>
            <Field label="Its name" name="name" />
            <Choice label="Who may join" name="who" options={[OPEN, CLOSED, CLOSED_WITH_PAST]} />
          </ConfirmedForm>
        </Card>
      </div>
    </div>
  );
}

function OwnSpaces({ session }: { session: Session }) {
  const roles = session.record?.roles ?? [];
  const numbers = roles.map(({ space }) => space);
  const spaces = useSignal(new Map<bigint, Space | undefined>());
  useEvery(REFRESH_MILLIS, async () => {
    const readings = numbers.length > 0 ? await session.connection.readAll(numbers.map(queries.space)) : [];
    spaces.value = new Map(numbers.map((number, index) => [number, readings[index]?.value]));
  }, [numbers.join()]);
  return (
    <Card title="Your spaces">
      {roles.length === 0 && (
        <p class="faint">
          {session.record ? "You are in no space yet. Look for your co-op's by its name." : "Looking…"}
        </p>
      )}
      <ul class="lines">
        {roles.map(({ space: number, role }) => (
          <Line key={String(number)} number={number} space={spaces.value.get(number)} role={role} />
        ))}
      </ul>
    </Card>
  );
}

function Line({ number, space, role }: { number: bigint; space: Space | undefined; role?: Role }) {
  return (
    <li>
      <span class="grow">
        <a href={`#spaces/${number}`}>
          <bdi>{space?.name || `Space ${number}`}</bdi>
        </a>
        <small>
          Space {String(number)}
          {space && ` · ${counted(space.members, "member")} · ${counted(space.posts, "post")}`}
        </small>
      </span>
      {role && <span class="tag">{role}</span>}
    </li>
  );
}
