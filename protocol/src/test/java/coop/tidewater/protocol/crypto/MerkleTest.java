package coop.tidewater.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class MerkleTest {
    @Test
    void givesTheVerdictsOfTheInclusionVectors() {
        JsonNode cases = Vectors.read("merkle-rfc6962.json").get("inclusion");
        assertThat(cases.size()).isPositive();
        for (JsonNode test : cases) {
            assertThat(verifies(test))
                    .as(test.toString())
                    .isNotEqualTo(test.get("wantErr").asBoolean());
        }
    }

    @Test
    void everyPathOfEverySmallTreeProvesOnlyItsOwnLeaf() {
        var leaves = new ArrayList<Hash>();
        assertThat(MerkleTree.of(leaves).root()).isEqualTo(Merkle.EMPTY_ROOT);
        for (int size = 1; size <= 40; size++) {
            leaves.add(Merkle.leafHash(new byte[size]));
            var tree = MerkleTree.of(leaves);
            assertThat(tree.root()).isEqualTo(rootByDefinition(leaves));
            for (int leaf = 0; leaf < size; leaf++) {
                for (int claimed = -1; claimed <= size; claimed++) {
                    assertThat(Merkle.verifies(leaves.get(leaf), claimed, size, tree.path(leaf), tree.root()))
                            .isEqualTo(claimed == leaf);
                }
            }
        }
    }

    private static Hash rootByDefinition(List<Hash> leaves) {
        if (leaves.size() == 1) {
            return leaves.getFirst();
        }
        int split = Integer.highestOneBit(leaves.size() - 1);
        return Merkle.nodeHash(
                rootByDefinition(leaves.subList(0, split)), rootByDefinition(leaves.subList(split, leaves.size())));
    }

    private static boolean verifies(JsonNode test) {
        try {
            return Merkle.verifies(
                    hash(test.get("leafHash")),
                    test.get("leafIdx").bigIntegerValue().longValue(),
                    test.get("treeSize").bigIntegerValue().longValue(),
                    test.get("proof").valueStream().map(MerkleTest::hash).toList(),
                    hash(test.get("root")));
        } catch (MalformedException notAHash) {
            return false;
        }
    }

    private static Hash hash(JsonNode base64) {
        return Hash.fromBytes(base64.isNull() ? new byte[0] : base64.binaryValue());
    }
}
