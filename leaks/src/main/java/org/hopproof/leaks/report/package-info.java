/**
 * Reports between members, which tell a network that its routes are leaked or its policy omits a provider.
 *
 * <pre>
 * verifier --ACCUSED--> its neighbor, the accused --NEIGHBOR--> the network that it learned the route from
 *                                                 --ORIGIN----> the origin
 * provider --CUSTOMER--> a customer whose policy omits it
 * </pre>
 *
 * The recipient of a report must not be able to choose the verifier, or the report's arrival would test a link. So a verifier
 * names itself only to a neighbor, and asks it to forward only a leak that the neighbor's own commitment confirms. A customer
 * can make its provider look like a leaker, so it hears only from that provider's own check. A forwarded report is never
 * forwarded again, and whether it is sent does not depend on any link of its recipient.
 */
package org.hopproof.leaks.report;
