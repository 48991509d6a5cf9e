package labeljoin.join.store.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.join.store.LabelResolver;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.StoreDirectory;
import labeljoin.join.store.table.SortedTable;

/**
 * The current labels of each overflowed prediction, as a binary trie over the hashes of its label
 * ids. A leaf has the events of a few ids, and an inner node the {@link
 * LabelResolver#listDecisiveIdEvents decisive} events of its subtree. So the root resolves the
 * prediction, and an event with an id reads one path. An event without one reads the paths of the
 * ids that it overrides, which each event with an id can cause once.
 *
 * <pre>
 * key: hash of row id and path
 * value: (length (varint) | row id (varint) | path (varint) | leaf (u8) | event...)..., of which the last is current
 * </pre>
 */
final class LabelIdTree {
  /** The children of the node at {@code path} are at {@code 2 * path} and {@code 2 * path + 1}. */
  private record NodeKey(long rowId, long path) {
    NodeKey getChild(long bit) {
      return new NodeKey(rowId, 2 * path + bit);
    }

    int getDepth() {
      return Long.SIZE - 1 - Long.numberOfLeadingZeros(path);
    }

    long getTableKey() {
      return HASHER.hashLongLongToLong(rowId, path);
    }
  }

  private record Node(boolean leaf, List<LabelEvent> events) {
    static final Node EMPTY = new Node(true, List.of());
  }

  private record ChangedNode(Node node, long eventTime) {}

  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int MAX_DEPTH = Long.SIZE - 2;
  private static final int MAX_CHANGED_COUNT = 1024;

  final SortedTable table;
  private final IdHasher idHasher;
  private final int maxLeafEventCount;

  /** The nodes that are not yet in the table. Those near a root change with most events. */
  private final Map<NodeKey, ChangedNode> changedNodes = new LinkedHashMap<>();

  private final ByteWriter value = new ByteWriter(256);

  LabelIdTree(StoreDirectory directory, StoreOptions options, SortedTable.State state) {
    table = new SortedTable(directory, options, "labelids", 1024, LabelIdTree::compactParts, state);
    idHasher = options.hasher();
    maxLeafEventCount = Math.max(5, options.getMaxInlineCount() / 4);
  }

  /** Removes the row's labels. A split overwrites both children, so the root alone is reset. */
  void clearRow(Row row) {
    NodeKey root = new NodeKey(row.id(), 1);
    if (!readNode(root).equals(Node.EMPTY)) {
      changedNodes.put(root, new ChangedNode(Node.EMPTY, row.eventTime()));
    }
  }

  /**
   * Adds {@code event}, and returns a resolver of bounded size for all of the row's events. {@code
   * current} is the previous result, or an empty resolver for the first event.
   */
  LabelResolver addEvent(Row row, LabelResolver current, LabelEvent event) {
    if (event.labelId() == null && !current.overridesId(event)) {
      current.addEvent(event);
      return current;
    }
    Update update = new Update(row.eventTime(), current.listSharedEvents(), event);
    NodeKey root = new NodeKey(row.id(), 1);
    update.applyTo(root);
    if (changedNodes.size() >= MAX_CHANGED_COUNT) {
      writeChangedNodes();
    }
    return createResolver(update.sharedAfter, readNode(root).events);
  }

  void writeChangedNodes() {
    ByteWriter content = new ByteWriter(256);
    changedNodes.forEach(
        (key, changed) -> {
          content.truncate(0);
          Varints.writeUnsigned(content, key.rowId);
          Varints.writeUnsigned(content, key.path);
          content.writeByte(changed.node.leaf ? 1 : 0);
          changed.node.events.forEach(event -> LabelCodec.writeEvent(content, event, 0));
          value.truncate(0);
          writePart(value, new ByteReader(content.getArray(), 0, content.getSize()));
          table.appendPart(key.getTableKey(), value, changed.eventTime);
        });
    changedNodes.clear();
  }

  /** The change that one event makes to a tree. */
  private final class Update {
    private final long eventTime;
    private final LabelEvent event;
    private final List<LabelEvent> sharedBefore;
    private final List<LabelEvent> sharedAfter;
    private final long idHash;

    Update(long eventTime, List<LabelEvent> sharedBefore, LabelEvent event) {
      this.eventTime = eventTime;
      this.event = event;
      this.sharedBefore = sharedBefore;
      sharedAfter = createResolver(sharedBefore, List.of(event)).listSharedEvents();
      idHash = hashId(event);
    }

    /** Returns whether the node's decisive events may have changed. */
    boolean applyTo(NodeKey key) {
      Node node = readNode(key);
      if (event.labelId() == null) {
        if (!createResolver(sharedBefore, node.events).overridesId(event)) {
          return false;
        }
        if (!node.leaf) {
          applyTo(key.getChild(0));
          applyTo(key.getChild(1));
          mergeChildren(key);
        }
        return true;
      }
      if (node.leaf) {
        storeLeaf(key, createResolver(node.events, List.of(event)).listIdEvents());
        return true;
      }
      return applyTo(key.getChild(getBit(idHash, key))) && !mergeChildren(key).equals(node);
    }

    private void storeLeaf(NodeKey key, List<LabelEvent> events) {
      if (events.size() <= maxLeafEventCount || key.getDepth() == MAX_DEPTH) {
        changedNodes.put(key, new ChangedNode(new Node(true, events), eventTime));
        return;
      }
      for (long bit : new long[] {0, 1}) {
        storeLeaf(
            key.getChild(bit),
            events.stream().filter(other -> getBit(hashId(other), key) == bit).toList());
      }
      mergeChildren(key);
    }

    private Node mergeChildren(NodeKey key) {
      LabelResolver resolver = createResolver(sharedAfter, readNode(key.getChild(0)).events);
      readNode(key.getChild(1)).events.forEach(resolver::addEvent);
      Node node = new Node(false, resolver.listDecisiveIdEvents());
      changedNodes.put(key, new ChangedNode(node, eventTime));
      return node;
    }
  }

  private long hashId(LabelEvent event) {
    return idHasher.hash(event.sourceIndex() + ":" + event.labelId());
  }

  private static long getBit(long idHash, NodeKey parent) {
    return (idHash >>> parent.getDepth()) & 1;
  }

  private static LabelResolver createResolver(List<LabelEvent> first, List<LabelEvent> second) {
    LabelResolver resolver = new LabelResolver();
    first.forEach(resolver::addEvent);
    second.forEach(resolver::addEvent);
    return resolver;
  }

  private Node readNode(NodeKey key) {
    ChangedNode changed = changedNodes.get(key);
    if (changed != null) {
      return changed.node;
    }
    table.readValue(key.getTableKey(), value);
    ByteReader part = findCurrentParts(value.getArray(), value.getSize()).get(key);
    if (part == null) {
      return Node.EMPTY;
    }
    readKey(part);
    boolean leaf = part.readUnsignedByte() == 1;
    List<LabelEvent> events = new ArrayList<>();
    while (part.getRemaining() > 0) {
      events.add(LabelCodec.readEvent(part, 0));
    }
    return new Node(leaf, events);
  }

  /** Returns the last part of each node in a value. Nodes whose table keys collide share one. */
  private static Map<NodeKey, ByteReader> findCurrentParts(byte[] array, int size) {
    Map<NodeKey, ByteReader> parts = new LinkedHashMap<>();
    for (ByteReader reader = new ByteReader(array, 0, size); reader.getRemaining() > 0; ) {
      int length = Varints.readUnsignedInt(reader);
      int offset = reader.skip(length);
      parts.put(
          readKey(new ByteReader(array, offset, length)), new ByteReader(array, offset, length));
    }
    return parts;
  }

  private static NodeKey readKey(ByteReader part) {
    return new NodeKey(Varints.readUnsigned(part), Varints.readUnsigned(part));
  }

  private static void writePart(ByteWriter output, ByteReader content) {
    int length = content.getRemaining();
    Varints.writeUnsigned(output, length);
    output.writeBytes(content.getArray(), content.skip(length), length);
  }

  private static void compactParts(long tableKey, ByteWriter encoded) {
    Map<NodeKey, ByteReader> parts = findCurrentParts(encoded.toByteArray(), encoded.getSize());
    encoded.truncate(0);
    parts.values().forEach(part -> writePart(encoded, part));
  }
}
