/**
 * Reports between members, which tell a network that its routes are leaked or its policy omits a provider.
 *
 * <pre>
 * verifier --ACCUSED--> its neighbor, the accused --NEIGHBOR--> the network that it learned the route from
 *                                                 --ORIGIN----> the origin
 * </pre>
 *
 * A verifier names itself only to a neighbor. Its name in a report to anybody else would show that it has received the route,
 * and so, for a route that the recipient has crafted, whose neighbor it is. A forwarded report is never forwarded again, and
 * whether it is sent does not depend on any link of its recipient.
 */
package org.hopproof.leaks.report;
