package org.hopproof.verifier.fetch;

import io.netty.channel.EventLoop;
import org.hopproof.transport.QuestionSender;
import org.hopproof.transport.SealedAnswerSource;

/** Opens the sources of live and sealed answers for {@code eventLoop}. */
public record AnswerSources(
        EventLoop eventLoop, QuestionSender.Factory senderFactory, SealedAnswerSource.Factory sealedFactory) {}
