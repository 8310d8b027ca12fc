package org.hopproof.prover.budget;

/** Gives each test a new fixture. */
abstract class BudgetTestBase {
    final BudgetFixture fixture = new BudgetFixture();
}
