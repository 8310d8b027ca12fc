package org.hopproof.gateway.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.Random;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.ResultJson;
import org.junit.jupiter.api.Test;

class CodecTest {
    private final Random random = new Random(1);

    private <E> E drawConstant(E[] constants) {
        return constants[random.nextInt(constants.length)];
    }

    private Update drawUpdate() {
        Update update = Update.of(
                drawConstant(Role.values()), random.ints(random.nextInt(40)).toArray());
        update.hasAsSet = random.nextBoolean();
        update.neighborAsn = random.nextInt();
        update.ipVersion = drawConstant(new Integer[] {0, 4, 6});
        if (update.ipVersion != 0) {
            update.prefixLength = random.nextInt(update.ipVersion == 4 ? 33 : 129);
            update.prefixHigh = random.nextLong() << (update.ipVersion == 4 ? 32 : 0);
            update.prefixLow = update.ipVersion == 4 ? 0 : random.nextLong();
        }
        for (int count = random.nextInt(20); count > 0; count--) {
            update.addCommunity(random.nextInt(), random.nextInt(), random.nextInt());
        }
        return update;
    }

    private Result drawResult() {
        Result result = new Result();
        result.reset(random.nextInt(12));
        result.verdict = drawConstant(Verdict.values());
        result.reason = drawConstant(Reason.values());
        result.rampCheck = drawConstant(Verdict.values());
        result.asns = random.ints(result.hopCount + 1).toArray();
        for (int hop = 0; hop < result.hopCount; hop++) {
            Answer sender = drawConstant(Answer.values());
            Answer receiver = drawConstant(Answer.values());
            result.setHop(hop, drawConstant(HopType.values()), sender, random.nextInt(), receiver, random.nextInt());
        }
        result.leakProven = random.nextBoolean();
        result.leakHeld = random.nextBoolean();
        result.lacksLinkToken = random.nextBoolean();
        if (result.hopCount > 0 && random.nextBoolean()) {
            result.setAspaAnswers(random.nextInt(result.hopCount), Answer.NOT_PROVIDER, Answer.PROVIDER);
        }
        result.detail = random.nextBoolean() ? null : "größe";
        if (random.nextBoolean()) {
            result.evidence = List.of(
                    new Evidence(-1, 2, 3, new byte[] {1, 2}, null), new Evidence(4, 5, 6, new byte[0], new byte[16]));
        }
        return result;
    }

    private void mutateBytes(ByteBuf encoded) {
        encoded.setByte(random.nextInt(Math.min(16, encoded.writerIndex())), random.nextInt());
        if (random.nextInt(4) == 0) {
            encoded.writerIndex(random.nextInt(encoded.writerIndex()));
        }
    }

    @Test
    void decodesEveryUpdateAsItWasEncoded() {
        Update decoded = new Update();
        for (int round = 0; round < 500; round++) {
            Update update = drawUpdate();
            ByteBuf encoded = Unpooled.buffer();
            UpdateCodec.writeUpdate(encoded, update, round % 2 == 0);
            assertThat(UpdateCodec.readUpdate(encoded, 0, encoded.writerIndex(), decoded))
                    .isNull();
            assertThat(UpdateCodec.isEvidenceRequested(ByteBufUtil.getBytes(encoded), 0))
                    .isEqualTo(round % 2 == 0);
            assertThat(decoded.copy())
                    .usingRecursiveComparison()
                    .ignoringFields(
                            update.pathLength == 0 ? "path" : "", update.communityCount == 0 ? "communities" : "")
                    .isEqualTo(update.copy());
        }
    }

    @Test
    void decodesEveryResultAsItWasEncoded() {
        Result decoded = new Result();
        for (int round = 0; round < 2000; round++) {
            Result result = drawResult();
            ByteBuf encoded = Unpooled.buffer();
            ResultCodec.writeResult(encoded, result);
            ResultCodec.readResult(encoded, encoded.writerIndex(), decoded);
            assertThat(ResultJson.format(decoded)).isEqualTo(ResultJson.format(result));
        }
    }

    @Test
    void versionOneHasOnlyItsOwnFlagsAndReasons() {
        Result result = new Result();
        result.reset(1);
        result.reason = Reason.NEIGHBOR_UNLISTED;
        result.leakProven = true;
        result.lacksLinkToken = true;
        result.setAspaAnswers(0, Answer.NOT_PROVIDER, Answer.NONE);
        String hops = "0001 00000000 00000000 00 00000000 00000000";
        for (String expected : List.of(
                "8300001f 00000007 00000009 02030200" + hops, "83000020 00000007 00000009 020c021c" + hops + "02")) {
            ByteBuf encoded = Unpooled.buffer();
            ResultCodec.writeFrame(encoded, expected.endsWith("02") ? 2 : 1, Frames.RESULT, 7, 9, 0, result);
            assertThat(ByteBufUtil.hexDump(encoded)).isEqualTo(expected.replace(" ", ""));
        }
    }

    @Test
    void acceptsAMutatedUpdateOnlyIfItEncodesToTheSameBytes() {
        Update decoded = new Update();
        for (int round = 0; round < 20_000; round++) {
            ByteBuf encoded = Unpooled.buffer();
            UpdateCodec.writeUpdate(encoded, drawUpdate(), false);
            mutateBytes(encoded);
            if (UpdateCodec.readUpdate(encoded.slice(), 0, encoded.writerIndex(), decoded) == null) {
                ByteBuf again = Unpooled.buffer();
                UpdateCodec.writeUpdate(
                        again, decoded, UpdateCodec.isEvidenceRequested(ByteBufUtil.getBytes(encoded), 0));
                assertThat(again).isEqualTo(encoded);
            }
        }
    }

    @Test
    void rejectsAMutatedResultOrDecodesAUsableOne() {
        Result decoded = new Result();
        int rejectedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            ByteBuf encoded = Unpooled.buffer();
            ResultCodec.writeResult(encoded, drawResult());
            mutateBytes(encoded);
            try {
                ResultCodec.readResult(encoded, encoded.writerIndex(), decoded);
            } catch (CorruptedFrameException | IndexOutOfBoundsException e) {
                rejectedCount++;
                continue;
            }
            assertThat(ResultJson.format(decoded)).startsWith("{");
        }
        assertThat(rejectedCount).isBetween(1, 19_999);
    }
}
