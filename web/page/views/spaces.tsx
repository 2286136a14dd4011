import { useSignal } from "@preact/signals";
import { queries, type Space } from "../../src/index.ts";
import { Card, Choice, Field, Form, useEvery, wholeNumber } from "../parts.tsx";
import type { Session } from "../session.ts";
import { counted } from "../words.ts";

const REFRESH_MILLIS = 10_000;
const OPEN = "Anyone";

export function Spaces({ session }: { session: Session }) {
  const visit = (field: (name: string) => string) => {
    location.hash = `spaces/${wholeNumber(field("space"), "A space's number")}`;
  };
  const create = (field: (name: string) => string) =>
    session.outbox.send({ kind: "createSpace", name: field("name"), open: field("who") === OPEN });
  return (
    <div class="columns">
      <OwnSpaces session={session} />
      <div>
        <Card title="Find a space">
          <Form button="Look" onSubmit={visit}>
            <Field label="Its number" name="space" numeric />
          </Form>
        </Card>
        <Card title="Start a space">
          <Form button="Start it" onSubmit={create}>
            <Field label="Its name" name="name" />
            <Choice label="Who may join" name="who" options={[OPEN, "Only those invited"]} />
          </Form>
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
        <p class="faint">You are in no space yet. Your co-op can tell you the number of its own.</p>
      )}
      <ul class="lines">
        {roles.map(({ space: number, role }) => {
          const space = spaces.value.get(number);
          return (
            <li key={String(number)}>
              <span class="grow">
                <a href={`#spaces/${number}`}>
                  <bdi>{space?.name || `Space ${number}`}</bdi>
                </a>
                <small>
                  Space {String(number)}
                  {space && ` · ${counted(space.members, "member")} · ${counted(space.posts, "post")}`}
                </small>
              </span>
              <span class="tag">{role}</span>
            </li>
          );
        })}
      </ul>
    </Card>
  );
}
