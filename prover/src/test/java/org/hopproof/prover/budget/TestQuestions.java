package org.hopproof.prover.budget;

/** Puts questions without a token to a {@link SharedLimiter}, as {@link Budget} does. */
public final class TestQuestions {
    private TestQuestions() {}

    public static Admission askQuestion(SharedLimiter limiter, int querier, int subject, boolean isChargeable) {
        Admission admission = new Admission();
        limiter.chargeQuestion(querier, subject, isChargeable ? 0 : 1, admission);
        return admission;
    }

    public static Admission askWithToken(SharedLimiter limiter, int subject, boolean isDisclosure) {
        Admission admission = new Admission();
        limiter.countDisclosure(subject, isDisclosure, admission);
        return admission;
    }

    public static boolean isAdmitted(Admission admission) {
        return admission.isAdmitted();
    }
}
