package coop.tidewater.ledger.rules.spaces;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.governance.PeriodRules;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Seal;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Merkle;
import coop.tidewater.protocol.state.Erasures;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.Secrecy;
import coop.tidewater.protocol.state.Space;
import java.util.Optional;

/** Posting, and erasing. */
public final class PostRules {
    private final Records records;
    private final Records.Posts posts;
    private final PeriodRules periods;
    private final Memberships members;
    private final long timeMillis;

    /** As the block began. */
    private final long olderPosts;

    private final Reach released;

    public PostRules(Records records, Memberships members, PeriodRules periods, long timeMillis) {
        this.members = members;
        this.periods = periods;
        this.records = records;
        this.posts = records.posts();
        this.timeMillis = timeMillis;
        this.olderPosts = posts.count();
        this.released = records.governance().archives().released();
    }

    public Outcome publish(ActingAccount author, Operation.Publish publish) {
        Optional<Space> found = records.spaces().get(publish.space());
        if (found.isEmpty()) {
            return Outcome.of(Verdict.NO_SUCH_SPACE);
        }
        if (!members.isIn(author.number(), publish.space())) {
            return Outcome.of(Verdict.NOT_IN_SPACE);
        }
        Optional<Secrecy> secrecy = found.get().secrecy();
        if (secrecy.isPresent() != publish.seal().isPresent()) {
            return Outcome.of(Verdict.WRONG_SEAL);
        }
        if (secrecy.isPresent()) {
            Seal seal = publish.seal().orElseThrow();
            if (!secrecy.get().admits(seal)) {
                return Outcome.of(Verdict.KEYS_CHANGED);
            }
            if (seal.purpose() != Seal.Purpose.TEXT) {
                return addKeyNote(publish, seal.purpose(), secrecy.get());
            }
        }
        var post = new Post(
                publish.space(), author.number(), timeMillis, found.get().newestPost(), publish.bodyHash());
        long number = posts.add(post, publish.body());
        records.spaces().set(publish.space(), found.get().withPost(number));
        return Outcome.creating(number);
    }

    private Outcome addKeyNote(Operation.Publish publish, Seal.Purpose purpose, Secrecy before) {
        var note = new Post(publish.space(), Post.NOBODY, timeMillis, before.newestNote(), publish.bodyHash());
        long number = posts.add(note, publish.body());
        records.spaces()
                .change(publish.space(), space -> space.withSecrecy(Optional.of(before.withNote(purpose, number))));
        return Outcome.creating(number);
    }

    /** The outcome names the post's space, which the action does not, so that the erasure can be chained there. */
    public Outcome erase(ActingAccount signer, Operation.Erase erase) {
        long number = erase.post();
        if (number >= posts.count()) {
            return Outcome.of(Verdict.NO_SUCH_POST);
        }
        // A full page may be dropped, or not yet fetched, or lost. No outcome may wait for it.
        Optional<Post> post = number / Post.PER_PAGE >= olderPosts / Post.PER_PAGE
                ? Optional.of(posts.get(number))
                : erase.proof().filter(proof -> holds(proof, number)).map(Operation.Erase.Authorship::record);
        if (post.isEmpty()) {
            return Outcome.of(Verdict.AUTHORSHIP_UNPROVED);
        }
        if (post.get().author() != signer.number()
                && post.get().space() != Post.mailboxOf(signer.number())
                && !members.moderates(signer.number(), post.get().space())) {
            return Outcome.of(Verdict.NOT_THE_AUTHOR);
        }
        Verdict verdict = erase(number);
        long space = post.get().space();
        return verdict == Verdict.DONE && space < Post.FIRST_MAILBOX ? Outcome.creating(space) : Outcome.of(verdict);
    }

    public Verdict erase(long number) {
        long record = Erasures.numberFor(number);
        if (records.erasures().get(record).filter(erased -> erased.has(number)).isPresent()) {
            return Verdict.ALREADY_ERASED;
        }
        while (records.erasures().get(record).isEmpty()) {
            records.erasures().add(Erasures.NONE);
        }
        records.erasures().change(record, erased -> erased.with(number));
        periods.erased(number);
        posts.deleteBody(number);
        return Verdict.DONE;
    }

    /** It is checked only against a root that every node is sure to hold. */
    private boolean holds(Operation.Erase.Authorship proof, long number) {
        int levels = proof.path().size();
        long index = number >> levels;
        boolean isRootHeld = levels == Post.VOLUME_LEVELS || number >> Post.VOLUME_LEVELS >= released.volumes();
        return isRootHeld
                && index < olderPosts >> levels
                && Merkle.verifies(
                        proof.record().leafHash(),
                        number - (index << levels),
                        1L << levels,
                        proof.path(),
                        posts.subtreeRoot(levels, index));
    }
}
