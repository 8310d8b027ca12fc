package org.hopproof.lab.bench;

/** A part of a total that adds up over workers, and the range in which their ratio passes. */
public record Share(long count, long total, double minPassing, double maxPassing) {
    /** Returns 0 for an empty total. */
    public double computeRatio() {
        return (double) count / Math.max(1, total);
    }

    boolean hasPassed() {
        return total == 0 || (computeRatio() >= minPassing && computeRatio() <= maxPassing);
    }

    Share merge(Share other) {
        return new Share(count + other.count, total + other.total, minPassing, maxPassing);
    }
}
