# Five flat packages split, and codecs declared once

Both came before version 4's other work, because every later change would have made them dearer.

## The packages

Five packages held 41 to 68 files each, side by side, and only a hand-kept list in `package-info.java` said what belonged together.

| Package | Files before | Left in it | Moved to |
|---|---|---|---|
| `client` | 68 | 42 | transport, verify, feed, payments |
| `node` | 61 | 9 | startup, runtime, signatures, metrics, cleanup |
| `cli` | 58 | 3 | member, operator, audit, options |
| `ledger` | 41 | 12 | genesis, execution, blocks |
| `ledger.rules` | 51 | 12 | payments, access, spaces, governance, quotas |

A throwaway program did it, on the compiler's attributed trees: it added the imports, and made public exactly those declarations that
another package now names. The commit touched 412 files, and changed no method's body but for one list of loggers' names.

- **The cost** is about 680 declarations that were package-private and are now public. The new packages are folders for a reader, and not
  layers: they still call each other in circles, so `ArchitectureTest` has no rule for them.
- **`client` stays the largest,** since programs import from it. Moving `Due` or an exception would break a program that follows the guide,
  though the guide never names them: they are in the signatures of what it does name. Forwarding classes would be code only for old
  programs. So only what no documented call takes or returns has moved.
- **Not chosen: moving the tests too.** They test through `Ledger`, `Node` and the command, and few belong to one new package.
- **What the compiler could not see:** the disaster simulator finds two loggers by their names. A search for strings that hold a package's
  name found it. Mutants name a file without its package, so none went stale.

## `Codec.of`

Of 507 methods that encode or decode, 392 have no branch or arithmetic. A limit stood only in the decoder, so a record could be written
that nobody can read. That halted every node once ([rules-1](../bugs/bug-rules-1-the-last-account-leaves.md)).

| Option | For | Against |
|---|---|---|
| **Reflection over a record's components, once, into method handles** | No step in the build. The declaration is the format | Boxes each field. Reordering components silently changes the format |
| An annotation processor | As fast as code by hand | A module and a build step more, and generated sources to read |
| Combinators, as `web/src/wire.ts` has | No reflection | Each field is still named twice |
| Protobuf or CBOR | A library | Neither has exactly one encoding for each value, and the old formats must stay |

The first was chosen. It was not timed against code by hand, since actions, events, accounts and frames keep theirs. Pinned hashes of each
encoding guard against a reordering. A number, text or list without a limit fails when its class loads, and names the component.
