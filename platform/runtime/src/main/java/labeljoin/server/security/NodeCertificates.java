package labeljoin.server.security;

import java.security.cert.X509Certificate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import labeljoin.core.config.NodeSpec;

/**
 * The subject of a node's certificate: its id as the common name, and after a replacement the
 * organizational unit {@code generation-N}.
 */
public final class NodeCertificates {
  private static final String GENERATION_PREFIX = "generation-";

  private NodeCertificates() {}

  public static String formatSubject(NodeSpec node) {
    return "CN="
        + node.id()
        + (node.generation() == 0 ? "" : ",OU=" + GENERATION_PREFIX + node.generation());
  }

  /** Returns the subject's common name, or "" if it has none. */
  public static String getNodeId(X509Certificate certificate) {
    return findPart(certificate, "CN", ".*", "");
  }

  public static int getGeneration(X509Certificate certificate) {
    return Integer.parseInt(
        findPart(certificate, "OU", GENERATION_PREFIX + "\\d{1,9}", "0")
            .replace(GENERATION_PREFIX, ""));
  }

  public static boolean isIssuedTo(X509Certificate certificate, NodeSpec node) {
    return getNodeId(certificate).equals(node.id())
        && getGeneration(certificate) == node.generation();
  }

  private static String findPart(
      X509Certificate certificate, String type, String pattern, String defaultValue) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .filter(part -> part.getType().equalsIgnoreCase(type))
              .map(part -> part.getValue().toString())
              .filter(value -> value.matches(pattern))
              .findFirst()
              .orElse(defaultValue);
    } catch (InvalidNameException e) {
      return defaultValue;
    }
  }
}
