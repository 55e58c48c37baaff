package takt.broker;

import java.util.Collections;
import java.util.List;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;

/**
 * Kafka's own authorizer, with every node as a super user. Kafka's {@code super.users} takes only
 * exact subjects, but a node is whoever has a certificate from the cluster's authority.
 */
public final class ClientAuthorizer extends StandardAuthorizer {
  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext request, List<Action> actions) {
    return ClientPrincipals.isClient(request.principal().getName())
        ? super.authorize(request, actions)
        : Collections.nCopies(actions.size(), AuthorizationResult.ALLOWED);
  }
}
